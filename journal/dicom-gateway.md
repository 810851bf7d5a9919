# The gateway's DICOM interface

**Problem.** Take scans from a PACS and return reports, with nothing lost or doubled, and add at most 150 ms at p99 at 20
scans/s of 12.5 MB on 4 cores.

**Listener.** DCMTK binds every address, and reads the association request inside its accept call, so one silent peer
would stall the port. We accept sockets ourselves and pass them through DCMTK's global socket variable. A mutex guards it
until DCMTK asks our transport layer for a connection, which is before anything blocks. The data set is received as
bytes and parsed only in a decoder process. DIMSE commands are still parsed in the gateway, so a hostile sender with an
allowed AE title is not contained.

**Filtered instances.** An error status makes a forwarding PACS retry forever, and success hides a misconfigured filter.
We answer with the warning B006 and the cause. A report that the PACS forwards back is filtered in the same way.

**Duplicates.** The file's digest would miss a resend in another transfer syntax: five sample files share one instance
UID. The instance UID alone would give one patient's result to another where a device reuses it. The key is study,
series, instance and patient ID. New pixels under all the same identifiers still get the first result.

**Report.** We write the header ourselves, so that no UID or time comes from DCMTK's generators, and each retry is equal.
Our first version converted every report to UTF-8. `dsrdump` warned about it, and a PACS that compares names byte by byte
would see a new patient, so the source's character set is now kept unless a label needs more.

**Speed.** Uncompressed, 20 scans/s, `bench/gateway/dicom_syntaxes.py`. The machine's load was about 100 on 32 cores, and equal
runs differed by up to 2x, so only large effects count. Runs of 8 s, with all processes on the same 4 cores:

| Change | Response p50 (ms) | Report p50, p99 (ms) | CPU per scan (ms) |
|---|---|---|---|
| First version | 107 | 760, 1280 | 65 |
| Immediate TCP acknowledgements; attributes from the first 128 KiB (under `perf`) | 130 | 163, 376 | 67 |
| Huge pages for the receive buffer; a 4 MiB buffer to the decoder (two runs) | 87; 64 | 111, 256; 89, 196 | 63; 48 |

The changes within a row were not timed apart. Reports had queued because `storescp` writes its response in two parts
with Nagle's algorithm on, and our delayed acknowledgement held each one for 40 ms: about 20 reports a second at most.

A horizontal resize with split 16-bit coefficients, which the compiler vectorises, took 3.2 to 3.3 ms instead of 3.7
(5.0 instead of 6.6 in a busier run). That was not worth 35 lines, and we dropped it.

With the gateway alone on 4 cores at real-time priority, and a load of 40 to 60 elsewhere, five runs gave a p99 of 102 to
133 ms to the response and 120 to 175 ms to the report. The second figure includes the pair and the receiver, which ran
on the overloaded cores. With everything on the 4 cores, four runs gave 138 to 394 ms to the report. So those runs did not
show the target end to end. The profile has no single hot spot: 54% of the time is in the
decoder (resize 14%, finding the extremes and building the table 10%, table look-up 9%), and most of the rest is copying
and page clearing. The next step is to receive into shared memory that the decoder maps, which removes two copies and the
page clearing.

On a machine that ran nothing else, at normal priority (commit 752157c), three runs of 30 s gave a p99 of 77, 70 and
70 ms to the response, and 90, 91 and 83 ms to the report. The target is met. The medians and the CPU time hardly
changed, so the overload had lengthened only the tail.
