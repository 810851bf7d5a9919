# Overlays in the PACS

## Problem

Orthanc stored our structured report, but its viewer showed an error and a black frame, since a report has no pixels. The report also
listed "normal" first at a bacterial score of 0.91. `test_orthanc_viewer_shows_the_overlay` and
`test_report_follows_tid_1500_and_starts_with_the_finding` cover the two faults. The report's own series still cannot be opened in
that viewer; the overlay's series precedes it.

## The object

A presentation state, a segmentation or a parametric map would be smaller and could be switched off, but each needs a viewer that
supports it. An RGB Secondary Capture needs none. It is sent uncompressed, which every PACS accepts.

The report goes first. A PACS that refuses the picture, or a gateway without a font, then withholds no scores. By default
only models with thresholds or maps get a picture, so an upgrade does not start to send 4 MB per scan.

A PACS that forwards every image returns the overlay, and a model that accepts every image would score it without end. The
gateway recognises its own Image Type.

## The pixels between acceptance and delivery

| Option | Size per scan | Outcome |
|---|---|---|
| Memory only | 0 | Not built. A crash would lose the overlay of an accepted scan |
| Fetch the image from the PACS again | 0 | Not built. It needs query and retrieval rights |
| The received file | 12.5 MB at 2500x2500 | Not built. 250 MB/s of synced writes at 20 scans/s |
| The model's input | 50 kB | Not built. 224 pixels are too few to read, and cropped margins are missing |
| 1,024 pixels, lossless JPEG-LS | 155 to 237 kB on 6 real scans | |
| **The same with an error of at most 2 levels** | 77 to 113 kB | Chosen. CharLS was already linked. Those scans are JPEG files, so a detector's noise may give more |

The decoder process returns the preview with the tensor, so a file is decoded once. It returns raw samples, and the gateway
compresses them: no codec in the gateway reads bytes that a decoder process wrote. The previews have their own table, since a
report's row is rewritten at each lease.

## Maps in the spool

The maps are the tail of a record's integers, so erasure, a move and a recovery cover them without further code. Three 7x7 maps
take about 0.6 kB. At the limit of 32,768 values, though, a week at 5,000 scans a day would take 4.6 GB. Rounding them to 8 bits would
still not bound that, and `load --verify` through a gateway needs them exact. So above a quarter of the spool's limit, a cursor
passes over the oldest results and removes their maps.

## The status page

Keeping uploads for the page would need a store, an expiry and a proof of who uploaded. Instead the browser sends its file
again, and the gateway draws on it if it gives the same input as the request. No route can return pixels that the caller did not send.

## Geometry and text

One function now plans each axis's crop, padding and resize, and both the preprocessing and the overlay use it. The picture undoes
the rotation by Patient Orientation, so it lies like its source in a viewer.

Pango sets the text. FreeType alone neither joins Arabic letters nor orders bidirectional text, and has no font fallback. The price is
more shared libraries in every process: on a loaded machine, `twinfer --version` took 52 ms against 37 ms at e0e9441, other changes included. The
tests read the picture back with Tesseract.

## Speed

The target is 20 scans/s of 2500x2500 pixels on 8 cores, with at most 0.3 s at p99 from the start of the C-STORE to the overlay's arrival:
`scripts/bench gateway/dicom_syntaxes.py --overlays --syntaxes uncompressed --gateway-cores 8 --duration-s 45`.

The first version held the rate and missed the time. Three runs of 900 scans on a 32-vCPU AMD EPYC machine, whose host was contended
in the last two:

| | p50, ms | p99, ms | CPU ms per scan |
|---|---|---|---|
| Without overlays | 55, 70, 93 | 100, 153, 203 | 44, 55, 69 |
| With overlays | 202, 228, 199 | 433, 1018, 369 | 153, 165, 148 |

Two changes followed. Each by itself was timed only on an overloaded machine, in runs of 400 scans, so compare the rows with each other:

| | p50, ms | p99, ms | CPU ms per scan |
|---|---|---|---|
| The first version | 351 | 961 | 129 |
| Averaging 3x3 blocks to 833 pixels instead of resizing to 1,024, and tinting in integers | 247, 363 | 538, 1160 | 98, 110 |
| Also up to four idle associations instead of one | 229, 191 | 421, 419 | 100, 99 |

Rendering and sending occupy an association for longer than the 40 ms after which another one opens, and all but one closed as soon
as they were idle. With both changes, and those of other modules since, an idle machine [meets the target](#on-an-idle-machine).
The profile is now flat: JPEG-LS, the kernel, the
decoder and the gateway's own code each take 11 to 14% of the whole benchmark.

## Failures

- The first Secondary Capture aborted the gateway at each delivery: DCMTK's string setter refuses the VR US. The cluster test found it.
- Two consumers in this repository read the report's scores by position. Other programs may too, hence the changelog's entry.

## On an idle machine

`scripts/bench gateway/dicom_syntaxes.py` measures a gateway for each transfer syntax (`--syntaxes`). It sends 2500x2500 16-bit images by
C-STORE with Poisson arrivals, checks every report against the reference, and prints the times to the response and to the
report, and the CPU time per scan. Gateway has the times for uncompressed
images without overlays. The other syntaxes were last [measured on 0.1.0](dicom-figures.md).

With overlays, a gateway on 8 AMD EPYC cores and SQLite holds 20 uncompressed scans/s at 100 ms of CPU time each. From the start of
the C-STORE to the overlay's arrival, including a two-layer model's evaluation, the median is 0.13 s and p99 0.21 to 0.22 s. These are
three runs of 900 scans, from before reports needed a query, with `--overlays --syntaxes uncompressed --gateway-cores 8 --duration-s 45`.
