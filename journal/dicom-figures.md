# DICOM speed under release 0.1.0

These figures are for release 0.1.0, with dealers. The spool, the scheduling and the delivery of reports have changed since,
and this benchmark was not run again.

`bench/gateway/dicom_syntaxes.py` sends 2500x2500 16-bit images by C-STORE with Poisson arrivals, and checks every report against
the reference. Its model is one linear layer on an unshaped link. The time to the response is the gateway's alone:
receiving, decoding and syncing. The time to the report adds the pair's evaluation and the delivery, so it is an upper
bound on what the gateway adds.

The gateway had 4 cores of a 32-vCPU AMD EPYC virtual machine. For the uncompressed row (`--syntaxes uncompressed`), the
machine ran nothing else, and the target of adding at most 150 ms at p99 is met. For the compressed rows, the pair and the
sender shared 2 further cores, and other work ran on the rest.

| Syntax | MB | Scans/s | Response p50, p99 (ms) | Report p50, p99 (ms) | CPU per scan (ms) |
|---|---|---|---|---|---|
| Uncompressed, three runs of 30 s | 12.5 | 20 | 43 to 46, 70 to 77 | 55 to 59, 83 to 91 | 42 to 46 |
| RLE | 11.5 | 1 | 84, 154 | 106, 176 | 105 |
| JPEG, 12-bit | 1.5 | 1 | 90, 118 | 102, 137 | 106 |
| JPEG, lossless | 7.7 | 1 | 155, 208 | 177, 231 | 175 |
| JPEG-LS | 6.9 | 1 | 477, 543 | 495, 564 | 491 |
| JPEG 2000, 10:1 | 1.3 | 1 | 379, 407 | 393, 425 | 383 |
| JPEG 2000, lossless | 6.7 | 1 | 1464, 1537 | 1475, 1548 | 1469 |

Each compressed row has 15 scans (`--compressed-rate 1 --duration-s 15`), so its p99 is the maximum. One file is decoded
on one core. By the CPU column, 4 cores decode at most about 3 lossless JPEG 2000 scans a second, so let a busy PACS send
uncompressed.
