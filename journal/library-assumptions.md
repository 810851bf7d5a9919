# Assumptions about libraries

**Problem.** The code was written from memory of its libraries, and its tests used files that the same author generated. A
reader that had written none of it (a model) compared each call with the library's documentation. A suspicion counted
only once a test failed on the old code.

## What was opened

Excerpts, selected by the calls that the code makes. The DICOM and JPEG 2000 standards themselves were not opened.

| Library | Sources |
|---|---|
| SQLite 3.40 | `wal`, `pragma`, `lang_transaction`, `fileformat2`, `howtocorrupt`; the C reference for checkpoints, binding and backup |
| DCMTK 3.6.7 | The reference comments of `dcvr.h`, `dcobject.h`, `dcrledec.h`, `dul.h` and `tlsciphr.h`; `dcitem.cc`, `dul.cc`, `tlslayer.cc` and `tlstrans.cc` |
| GDCM 3.0.21 | `README.GDCM.txt` and `libjpeg.doc` of its libjpeg builds, the only part that is used |
| ONNX 1.24 | The inputs, outputs, attributes and defaults of all 41 operators in opsets 11 to 29; the texts of AveragePool, BatchNormalization, Slice, Squeeze and Div |
| OpenSSL 3.0 | `SSL_get_error`, `SSL_key_update`, `SSL_CTX_set_options`, `X509_VERIFY_PARAM_set_flags`, `provider-cipher(7)`, `property(7)` |
| intel-ipsec-mb 1.3 | The README's section on the self-test, and the header |
| Asio 1.22 | "Threads and Asio", "Reactor-Style Operations" |
| cpp-httplib 0.11.4 | The source of the accept loop, and of the request, header, chunk and gzip parsers |

## Lost data

**The ledger could lose confirmed records.** A frame of SQLite's log is valid only if the checksum over all earlier frames
matches. After a failed `fsync`, Linux keeps the pages readable and marks them clean. A server that was killed at that
point recovered the frames from the page cache, and appended to them. Its next sync wrote only the new frames, so a later
power loss discarded everything from the gap on. The empty commit at startup, meant to make recovered records durable,
only helps if no sync has failed. No triple could be reused, since bundles do not survive a restart, but the audit would
lack records. The test zeroes the unsynced frames in a copy of the log; no real disk was made to fail.

| Option | Outcome |
|---|---|
| Sync again at startup | The old code. Clean pages are not written |
| Drop the log from the page cache first | Advisory only |
| Checkpoint and truncate the log at startup | Chosen; the spool already did. It rewrites every page. A start now waits up to 60 s for a running audit |

The ledger and the spool now share `open_durable_database`. It also checks two results that SQLite returns as a row and not
as an error: a refused change to WAL mode, and a blocked checkpoint. These two checks have no test.

## Wrong answers

| Assumption | Fact | Effect before the fix |
|---|---|---|
| DCMTK reads a known attribute whatever its VR | `dcmEnableUnknownVRConversion` is off by default | With the VR `UN`, the report had a hexadecimal dump as its patient id, and a VOI or modality LUT was ignored without an error. One public sample file was refused |
| `DcmRLEDecoder::size()` shows a frame that is too long | It stops at the buffer's size | A frame with too small a `Columns` was scored as a sheared image |
| OpenJPEG's strict mode refuses an incomplete codestream | It fills a missing tile with zeros | An image with 1 of its 4 tiles was accepted |
| Folding ONNX constants in double precision is harmless | Each operator rounds to its element type | `Cast<int64>(10 * 0.7f)` gave 6; ONNX Runtime gives 7 |
| `training_mode` identifies a training BatchNormalization | Before opset 14, the number of outputs does | Compiled with the running statistics. Now refused |
| `ceil_mode` applies to `auto_pad = VALID` | For 16 rows, kernel 3 and stride 2, the specification and its reference give 7 and ONNX Runtime 8 | Followed ONNX Runtime. Now refused where the two differ |
| A later opset keeps each operator's meaning | Opset 13 changed Softmax | Any opset was accepted. Now 11 to 29 |

The first fix for the missing tile read `opj_get_cstr_index()`, which returns null for such a stream and so gives no cause.
The decoder now follows the SOT markers itself.

## Outages and refusals

| Assumption | Fact | Effect before the fix |
|---|---|---|
| Only data sets need an isolated parser | `DIMSE_receiveCommand` uses the same recursive parser, without a size limit | One malformed command of 1.6 MB ended the gateway's process. A command is now limited to 4 KiB |
| cpp-httplib keeps accepting | It closes its socket after any error but `EMFILE`, `EINTR` and `EAGAIN` | After one `ECONNABORTED` the gateway ran on without its HTTP port. HTTP now shares the DICOM listener's accept loop |
| A CA file makes its certificate a trust anchor | Only a self-signed one, without `X509_V_FLAG_PARTIAL_CHAIN` | A hospital's issuing CA refused every HTTP and DICOM peer. Adding its root would have admitted every other CA below that root |
| DCMTK has its data dictionary | Debian's build loads it from `DCMDICTPATH` if that is set, and only logs a failure | Not detected, although implicit VR files and reports need it. The decoder now reports it, and the gateway does not start |
| Only TLS calls leave errors on an I/O thread | The event loop now shares those threads, and `EVP_PKEY_eq` on an RSA and an EC CA leaves an error | With an error in the queue, the next read that had to wait closed its connection. A refused reload could cause that. The queue is now cleared before each read |
| intel-ipsec-mb is usable once initialised | Its README asks the caller to check the self-test | Not checked. A failure now selects OpenSSL's cipher; no test can cause one |

A limit on the bytes that DCMTK reads for a command would not work, because it reads whole PDUs of up to 128 KiB.
`CommandSizeLimiter` therefore follows the PDU and PDV headers.

## Fixed after the review

| Finding | Fix |
|---|---|
| The metrics port used cpp-httplib's own loop. One `ECONNABORTED` closed it, and a client that kept sending headers held one of its four threads without a limit | It shares `transport::HttpListener` with the gateway |
| cpp-httplib percent-decodes header values, so the idempotency keys `a%41` and `aA` were equal | The listener parses the values again from the received bytes. A key with such an escape that an older gateway stored is no longer found, so its repetition is a new request |
| An HTTP connection called `SSL_shutdown` after a fatal error, which OpenSSL forbids | No TLS call follows such an error |

## Wrong guesses

- cpp-httplib answers 500 for descriptors from 1024 on, and DCMTK uses `select`. Both depend on build options, and
  Debian's libraries use `poll`.
- A Clip to ±1e9, or a Pad with -1e9, absorbs the activation in the compiler's own float32 reference, so a wrong model
  might pass validation. In four trials the compiler refused the model later, for an unrelated-looking cause. The importer
  now names the constant.
- A lookup table with the VR `OB` would be ignored. DCMTK refuses a VOI LUT of that form.
- DCMTK would send only the first certificate of a file. It loads the chain.

## Checked without a finding

| Area | Check |
|---|---|
| Pixels | 65 single-frame gray files of pydicom's test data, some of them copies, equal pydicom's rendering within 1 gray level, and one lossy JPEG within 1.5. One file with a whole extra row is refused by design, as are those with 1, 32 or 64 bits |
| Lossless JPEG | 7 predictors, 2 point transforms and 3 bit depths: all 42 are exact |
| libjpeg | `error_exit` does not return, warnings are errors, and a negative skip does nothing |
| ONNX | Every default, and each attribute that later became an input, matches its schema |
| SQLite | A failed commit is rolled back unless `sqlite3_get_autocommit` says that it was. Empty spans bind as NULL only where the schema allows it. Each connection is used by one thread at a time |
| DCMTK | `dcmExternalSocketHandle`, documented as not thread-safe, is under a mutex. The warning statuses match `DICOM_WARNING_STATUS` |
| OpenSSL, Asio | No write is pending at a key update. Ignoring an unexpected EOF is allowed, because messages carry their sizes. Reads and writes follow the documented reactor pattern |

## Left as it is

- OpenSSL calls the choice between two matching providers "indeterminate". The gateway's TLS 1.2 needs the default one,
  and gets it; `IsNotSelectedWithoutItsQuery` would show a change.
- cpp-httplib accepts a truncated gzip body; the decoders refuse a truncated file.
