# DICOM decoding

**Problem.** Hospitals send every transfer syntax, and some files are damaged. A wrong rendering gives a plausible wrong
score, and a parser crash would stop the gateway.

**Libraries.** The plan was DCMTK with GDCM for JPEG 2000. We use DCMTK only to parse, and call the codecs directly:
libjpeg (see image-preprocessing.md), CharLS, OpenJPEG, and DCMTK's RLE class. DCMTK's JPEG wrapper only logs libjpeg's
warnings about missing data, and a frame's own dimensions must be checked before it is decoded. Direct calls also need no
global codec registration. We did not time the wrappers.

**Rendering.** Rescale, LUTs, window and polarity are evaluated once for each of the 65,536 possible samples, and the
image goes through that table. The VOI stage works in -0.5 to 0.5, so inversion is a sign change before the one
rounding. Inverting after rounding would make a MONOCHROME1 twin differ at ties. Against pydicom with pylibjpeg, the
mean difference on the 17 accepted sample files is 0.00 to 0.29 gray levels, and 0.73 on one baseline JPEG without a
window.

Cases where we had to choose:

- A lossy codec can exceed Bits Stored. Masking, which is right for native data with overlay bits, would turn white into
  black. Lossy samples are clamped instead.
- MONOCHROME1 with the presentation shape IDENTITY, or MONOCHROME2 with INVERSE, breaks the standard, and either
  attribute could be the wrong one. We refuse it, since an inverted radiograph still gets a confident score.
- DCMTK guesses the encoding if the meta information lacks a transfer syntax. We refuse that, and guess only for files
  with no meta information at all.
- Pixel data that is a whole row too long is refused: it means wrong dimensions or undeclared frames.

**Isolation.** A 4 MB file of nested sequences overflows DCMTK's stack (a test has it), so the risk is real. Options:

| | Cost per file | Problem |
|---|---|---|
| A new process per file | About 28 ms (`dcmdump` on a small file: loading and the data dictionary) | Over half a core at 20 scans/s |
| `fork` without `exec` | Not measured | Unsafe with threads, and the child would hold the gateway's keys |
| Reusable children on a socket pair (chosen) | One copy of the file | A child that is compromised sees later files |

The memory limit is `RLIMIT_AS`, set by the parent once the child has loaded, on top of its size at that moment. A fixed
limit would stop a sanitizer build from starting. A child that is killed from outside gives a transient error, so the
sender retries instead of dropping the file. The gateway decodes before it accepts and spools only the tensor, so a
crashing file cannot return after a restart. Calibration decodes in its own process: any bad file ends it anyway.

**Time** for 2500x2500 16-bit pixels, uncompressed (`imaging_benchmark`, one core of a machine with a load of 100 on 32
cores): parsing 1.2 ms; decoding with parsing 11.2 ms with a window, and 13.6 ms without; resizing 7.7 ms. That is under
half a core at 20 scans/s, so these loops have no SIMD code.

## A corrupt length in the meta information

The fuzzer changed one bit of the transfer syntax's VR in a file of 1 KB. DCMTK then read the UID's first characters as a length
of 775 MB, and the parse failed. But we read that attribute even after a failed parse, to name an unsupported syntax, and DCMTK
formatted the unread value as 2.3 GB of hexadecimal text. The declared length is now checked first.
