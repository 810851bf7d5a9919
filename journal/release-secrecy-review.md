# Secrecy review of release 0.2.0

A model that wrote none of the code read the changes from 422826b to 9db4da0 for leaks, and wrote this entry. It was a short review, and
**is not an audit**. No share, seed, pixel, score or identifier was found in a message to a party that must not have it. The
findings are in sizes, times, defaults and error texts.

## What was read

| Depth | Parts |
|---|---|
| The changes since e0e9441 | `proto`, `client`, `config`, `identity`, `model`, `model_store`, `server`, `usage`, `dealer`, `gateway`, `storage`, `imaging`, `cli`, `ot`, `lattice`, `supply`, the gates and their lowering, parity and the striped sender |
| Older code too | The client's request loop, the router, canaries, record sets, publication files, the PostgreSQL connection, the spool's key and salvage, the HTTP server's access checks, and the TLS stream and contexts |
| By search | The log statements of servers, gateways and clients, and the calls that create files |
| Not read | The compiler, the image decoders, the engine's scheduling, the cost model's arithmetic, the digit planner, and most of the spool and DICOM code from before e0e9441. `ot`, `lattice` and the gates up to that commit have [their own review](two-party-review.md) |

## Findings

The test of 1 fails if varints are written again, and those of 2 to 5 failed on the old binary. For 6, only the readmission step of
`test_access_log.py` was run there, and failed.

| | Finding | Fix | Test |
|---|---|---|---|
| 1 | The spool stored logits and heat maps as varints, and AES-GCM keeps the length. The database and the unauthenticated metric `spool_used_bytes` thus showed the outputs' magnitudes. On 62 test scans the three logits took 10, 11 or 12 bytes (1, 18 and 43 scans), which hardly predicted the class. But a deviating server chooses what a magnitude means, and heat maps have 147 values | Four bytes per value, in a new field. Format 2's field is still read | `SizeOfARecordIsIndependentOfItsResult` |
| 2 | `infer --overlay-directory` started a scan when the previous overlay was written. Each positive finding adds a tint, so the gap that an honest server sees depended on the diagnosis. The size of that difference was not measured | Overlays have their own threads and decoders, and hold no slot | `test_no_scan_waits_for_an_overlay` |
| 3 | The status page did the same with its queue of uploads | It does not wait | `test_no_upload_waits_for_an_overlay` |
| 4 | With an unescaped `/` or `@` in the password of `database_url`, as Base64 has, libpq takes a part of it for a host or port. The gateway then printed `invalid integer value "secret" for connection option "port"` | Such a URL is refused without quoting it | `test_configuration_errors_name_their_cause_and_not_the_password` |
| 5 | `load --history` wrote each scan's scores with mode 0644 | 0600 | `run_load` in `test_inference.py` |
| 6 | Without `http.administrators`, every client could erase. Even with it, every client could turn a request id from the status page into a patient ID, and readmit a pair that failed a canary. An upgrade gave that to each existing token | The list is empty by default, and covers all four operations | `test_no_client_is_an_administrator_by_default` |

| Rejected option | Why |
|---|---|
| 1: round the metric | The database would still see each size |
| 2: draw after the last scan | It removes the contention for cores too, but an interrupted run would print nothing |
| 2: draw in constant time | The PNG encoder's time depends on the picture |
| 6: allow everyone on loopback without tokens | Behind a reverse proxy, that is every remote user. `cluster up` names `anonymous` instead |

## Wrong guesses

| Guess | Why it is wrong |
|---|---|
| The client's usage counter reveals canaries | It counts them, before the shares are added |
| A query with a public name and a restricted version's id returns that manifest | The name must be the version's. Attempts and demands are checked by the version's own name |
| A model answer or an inventory shows a restriction's hospitals | Answers hold activations and retirements, and a vendor gets only its own restrictions |
| The seed of an input share repeats in a second attempt | Each attempt draws one. A server that delays its handshake only chooses who gets it |
| A pair update can give one operator both parties | It names no organisation, and needs a CA of each party's operator |
| Parity combines secrets | It is an XOR of frames that the same receiver gets anyway, in a zeroed buffer |
| Shorter lattice keys reveal more | They are the high bits of the old message |
| Beast ignores `body_limit` when the body arrives with the header | Its issues report that for older versions. The installed 1.81 returns the error from `finish_header` |

## Libraries and standards

| Source opened | Checked |
|---|---|
| emp-ot 0cfe228, `docs/lpn-security.md` | It gives 141.2 bits for `ferret_b12` with 4,200 trees, and a cost that falls with more trees; ours has 4,100. `ferret_b11` is equal to ours. It has no estimate for four instances on one matrix. Older revisions use these names for other sizes |
| OpenSSL: `SSL_key_update`, `BIO_s_bio`, `SSL_set1_host` | `SSL_do_handshake` forces the update. A write stays within the pair's guarantee, and both halves are freed. An IP address is verified as one |
| Asio 1.81, `ssl/stream.hpp` | The stream owns the session that it is given |
| `sqlite3.h`, and third parties' descriptions of the file format | `SQLITE_FCNTL_FILE_POINTER`, and the bounds of a page's unallocated space. SQLite does not document writes through that pointer |
| PostgreSQL's manual on connection URIs, as quoted in a patch | Special characters must be percent-encoded: finding 4 |
| Pango's `set_height`, `cairo.h` | The line limit is per paragraph, and the panel removes paragraph breaks. The order of `RGB24` |
| `linux/tcp.h`, DCMTK's `assoc.h` | Only the declarations. The DICOM standard was not obtained; a vendor's list confirmed `ISO_14495_1` |

## Fuzzing

Fourteen targets were missing: parity groups, demands, pending versions, plans without dealers, previews, delivery contexts,
selectors, request targets, compressed bodies, the gateway's node and token files, database URLs, SQLite salvage, a study's file and
expected scores. All 42 targets ran under ASan and UBSan on a loaded machine, 12 for 110 s and the others for 15 s. **None failed.**

The new parsers ran 15,000 to 150,000 inputs each, and demands and pending versions about 500. The seven targets that edit a running
pair's messages ran only 66 to 476, of which 65 are seeds, so that run says little about them. No target has Beast's and libpq's
parsers, the spool's authenticated rows, its conversion from format 1, Pango, or the commands' handling of a gateway's JSON.

## Left as it is

`docs/security.md` states the first four.

- Drawing still competes with later scans for cores and for a gateway's decoders.
- A server can tell many scans from canaries by their priority, and gets no verdict if it refuses canaries.
- A compressed preview's size depends on the image. Padding it would give up the compression.
- A report's UIDs are an unkeyed hash that covers the outputs, so that two spools derive the same ones.
- The cursor of a usage page tells any monitor roughly how many counters a server has.
- The commands' HTTPS client sends an IP address as the server name.
