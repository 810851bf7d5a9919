# Secrecy review

The code was read against `docs/security.md` by a reader that had written none of it, and its use of libraries against
their contracts. This was a model's short reading, not a proof or an audit.

## Findings that were fixed

### A hospital and a dealer together could recover the last layer's weights

The trust model named three parties that must not collude, and the hospital was not among them. The cluster file lets one
organisation certify both hospitals and dealers, which is a natural deployment. The output shares were randomized, but
only with a value that the dealer knows. After removing it, party 0's share of one logit is

    W_0 * (y - A) + F * A_0 + b_0 = (W_0 * y + b_0) - W_0 * A + F * A_0.

The dealer knows `A` and `A_0`. If the hospital repeats one scan, `y` is constant, and each result is one linear equation
in `W_0`, `F` and a constant. Then `W = F + B`. In a NumPy model of this formula with 512 inputs, Gaussian elimination
modulo 2^32 on 1,044 results recovered 512 of 512 weights. With a fresh mask on the share it recovered 0. The attack was
not run against a cluster. `scans_per_weight_mask = 1` does not help, since the dealer knows every `B`.

| Option | Outcome |
|---|---|
| Add the hospital to the parties that must not collude | Rejected: a warning does not fix a leak |
| One server sends the other a mask | A message per scan |
| Derive the mask from the two hello nonces and the bundle id | Chosen: one hash and one key schedule per scan, and no message |

The dealer learns the session id, which is a hash of the same nonces under another label. The masked share is reduced to
its ring again: a 32-bit mask would reveal the carry of the two unmasked shares. A pair with one old server would return
wrong logits, so the protocol version rose to 4. A test of a simulated pair plays the dealer, and predicts a share
exactly if the mask is removed.

### Randomness came from a generator inside the process

The docs said that one server restored from a memory snapshot reuses nothing. Seeds came from OpenSSL's DRBG, whose state
is part of a snapshot. The bundle seeds were safe, because they hash both servers' nonces, and the leader's mask ids are
unique in the ledger. A follower's seed for `B_1` had no such protection. Drawn again for another version, it gives the
leader `W_1 - W_1'`, and so `W - W'`.

The first idea was to hash the session id into the seed. That is not enough: after a restore, the same bytes may become a
seed that were a public nonce before. `SystemRandom` now calls `getrandom` and keeps no state, and the docs name the
remaining assumption about the kernel. The client expands its input mask from a seed, so that a scan does not take 600 kB
from the kernel. This finding rests on the argument; no test restores a snapshot.

### `RLIMIT_CORE` does not stop a piped core dump

core(5) says that the limit is not enforced if `core_pattern` names a program, as with systemd-coredump and apport. `main`
now also clears `PR_SET_DUMPABLE`, which covers the decoders because they run the same `main`. The test failed on the
old binary. The cost: only root can attach a profiler or read `/proc/PID/io`, so for other users the benchmark takes its
traffic from the nodes' metrics, without TLS overhead.

### No TLS key update

RFC 8446, section 5.5, allows AES-GCM 2^24.5 full records per key, or 362 GiB, and OpenSSL 3.0 does not update keys by
itself. A connection at 1 Gbit/s passes that in 52 minutes, and sessions last indefinitely. The sender now updates its key
every 32 GiB. A plain `SSL_key_update` would make `SSL_read` wait until the KeyUpdate message is flushed, so two peers
with full sockets could wait for each other. The message is therefore written to a memory BIO and copied to the empty
output buffer. A test updates after every message while both directions are full.

### A successful verification could leave an OpenSSL error behind

If two CAs have the same subject name and a certificate has no authority key id, the first CA fails with a signature error
and the second succeeds. The error stayed in the thread's queue. `SSL_get_error` requires an empty queue, and would report
the next `WANT_READ` on that thread as a fatal error. The test failed before the fix.

## Checked without a finding

| Area | What was checked |
|---|---|
| Openings | `open_inputs`, `open_bits`, `open_input` and `OpenedWeights` are the only writers of messages. Each adds the sender's own PRG stream to whole blocks, so padding is masked too |
| Corrections | `deal_bits`, `deal_word` and `share_offset` each subtract a stream that only the seeded party has and that has no other use |
| Counters | A block is (index, gate, stream). Gate and stream indices are allocated once. Bundles, weight masks, input masks, output masks and model sharing have separate keys |
| Widths | `pack_bits` masks every value. The truncate gate keeps its high bits and the requantize gate its top bit as shares |
| Stem and concatenations | The three-way gate opens two inputs and derives their difference locally. A concatenation reuses the parts' openings and opens nothing again |
| Model sharing | The seed is bound to the model's checksum, and each share's public digest has a secret salt |
| Ledger order | The leader syncs before it proposes, the follower before it accepts, and both start only then. Announcing sends nothing |
| Roles | The dispatch in `Server`, `ModelService`, `Dealer` and `NodeProcess`; a reload cannot move a node to the other party |
| AES-GCM provider | A message needs a new nonce, decryption needs a 16-byte tag set after that nonce, and the comparison takes constant time. New tests change and repeat records on a real connection, and check that the gateway's TLS does not select the provider |
| SQLite | `synchronous = FULL` in WAL mode, and synced directories. The spool has `secure_delete`, keeps temporary data in memory and truncates its log |
| DCMTK, GDCM | Logging is off, the decoders' output goes to `/dev/null`, and errors name attributes but no identifying values. Only GDCM's libjpeg builds are used |
| Switches | The only `getenv` selects the instruction set. Seeded generators outside tests drive the load pattern and calibration |

## Left as it is

- The gateway's status page shows the scores of recent requests. It is the hospital's interface to its results, behind the
  same authentication as the API.
- Plain DICOM is allowed on any address, unlike plain HTTP. Refusing it would exclude every PACS without TLS.
- The ONNX importer followed symbolic links in external data paths. It now refuses those that leave the model's directory.
- The dealer's code and the engine's scheduling were read for secrecy only, and nothing was checked for timing channels.

## Second review, for protocol version 5

A second model, which had not written the protocol, read it again after the changes to the convolution, the gates, the
buffer allocator and TLS. It read `protocol`, the dealer, the engine, the server's session code, `identity`, the TLS code
and the gateway's interfaces, every log statement, and then the additions to `src` and `proto` since version 4. It found
no leak. This too is a reading, not a proof, and timing channels were not examined. The check of the libraries is in
[library-assumptions.md](library-assumptions.md).

| Change | Why it reveals nothing new |
|---|---|
| One product per convolution | The messages are still `y_i - A_i` and `W_i - B_i`, packed to the ring's width. The product's extra bit is local. The new `C` reaches a server only inside a gate's mask or under `share_offset`'s pad |
| Output offsets of gates | They remove corrections. Each remaining one has its own stream from `allocate_stream`, and each opening still adds a stream of both parties. An output's offset is shared before the share leaves |
| Buffer cache | A block is wiped before it enters the cache, so an uninitialized array holds no earlier array's contents. Messages and chunks are written as whole planes |
| Fixed-width packing | Each value is still masked to its width |
| Several open attempts for one request | Each has its own split and its own sum, so shares of two pairs are never related or combined |
| Paced refills, request age, backlog count | They depend on load and time only. A dealer learns how urgently a pool needs a refill, and a server how long a request has waited |
| Own TLS record writer | The nonce, the key schedule and the key update interoperate with OpenSSL's reader. The key log callback stores one secret in a wiped buffer and writes no file. Only ciphertext enters the output buffer |

The record writer and OpenSSL hold the same sending key, so one record from OpenSSL would repeat a GCM nonce. Two ways to
that were closed, and each has a test that fails without its guard:

- The connecting side kept OpenSSL on the socket while it waited for the acceptance byte. OpenSSL now loses the socket as
  soon as the handshake ends.
- `openssl.cnf` can enable kernel TLS for every context, which would give the key to the kernel too. The option is now
  cleared.

The first did occur in its test: an invalid record in place of the acceptance byte made OpenSSL send an alert. That connection
then closes before the record writer starts, so no nonce was repeated. A third test checks that the provider encrypts no second
message until it gets a nonce.

## Two findings of the first review that were fixed later

**OpenSSL's plaintext.** A test that inspects the blocks that OpenSSL frees found a connection's last message in one.
`SSL_OP_CLEANSE_PLAINTEXT` on the context would add a pass over every received byte (not timed). It is set just before
`SSL_free` instead, which wipes the buffer once. DCMTK frees its own sessions, so DICOM is not covered.

**The decoders had no sandbox,** so a memory error in a codec could have read the hospital's key and the spool, and sent them
anywhere.

| Option | Outcome |
|---|---|
| Another user, or namespaces | Not tried. The systemd unit has no capabilities and forbids namespaces |
| libseccomp | Not tried. A further dependency, for one list on one architecture |
| A seccomp filter with 24 allowed calls | Chosen. The child loads DCMTK's dictionary first, and then needs only memory and its socket |

A denied call fails with `EPERM` and does not kill the process, so an optional call in a later version of a library fails no scan.

## Third review, from 18d0401 to 67c4116

A model that had written none of these changes read those to `src` and `proto`, and found no leak. They change no opening,
PRG stream, packing or role check. The first weight masks use other connections of the same session, still after the ledger's
commit. An upload's buffer is wiped when it grows and when it is released. The one new value that a hospital sees is each
version's mean latency.

The seccomp filter changed no result:

| Check | Outcome |
|---|---|
| `twinfer reference` on 228 files (pydicom's samples and large generated images among them), built with and without the filter | Equal output: 86 results and 142 refusals. strace showed no denied call |
| The same with `OPJ_NUM_THREADS`, `TZ` and `LC_ALL` set | Equal output |
| 15 patient names from pydicom's character set samples, through a gateway to a report | Equal bytes and character sets. No text is converted, so no iconv module is needed |

`scripts/sanitize` ran no Python test, so it had missed three defects. It now runs the image and gateway tests against the ASan
and UBSan build, which needed these fixes:

- An empty upload had a null pointer, which simdjson passed to `memcpy`.
- UBSan tests a vptr by writing it to a pipe. The filter denied `pipe2`, so a valid virtual call aborted. Only that build now
  allows it.
- LeakSanitizer's exit handler failed under the filter in `render_image`, which now skips the handlers.

Left as it is:

- A decoder does not wipe its copy of a file, nor simdjson its copy of a tensor.
- Nothing is logged if the kernel has no seccomp filters.
- After a lost query, resolving a name takes the 2 s of a missing quorum instead of 0.25 s.
- A session keeps a latency history of about 3 kB for each version that it has run, also after the version is retired.

Not checked: timing channels, the unchanged protocol code, other versions of the libraries, and the tuning of the limiter and the
routing, which were read only for crashes, growth and unanswered requests.
