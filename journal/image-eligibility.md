# Eligible images, and files that were misread

**Problem.** A classifier scores anything. In a review of release 422826b, a CT gave viral 0.74 through an upload, and an
all-black image gave viral 0.885 through the DICOM filter (fault 13). The same filter skipped `PORT CHEST` without a trace
(fault 14). Several kinds of real files were rendered wrongly or refused (fault 15).

## Where the check runs

The gateway's filter knew nothing of the model and covered two of seven interfaces. Now the manifest has the lists, and
`model::prepare_scan()` checks them before it decodes a pixel. The gateway's lists no longer default to the chest, since
that would silently skip every scan of a knee model. They apply to uploads too, but only for the DICOM interface's model: an
absent body part that a site vouches to be a chest must not reach its knee model.

The decoder process returns only a message, and `ErrorCode` is sent on the wire. So the cause is a fixed prefix of the
message, `ineligible (view): `, which users see and the counters parse.

The parent read attributes from the first 128 KiB, and trusted them once Photometric Interpretation was there. View Code
Sequence comes later, and a prefix that ends between two elements parses without an error. The prefix now counts only if the
parser stopped at the pixel data. Always sending the whole file would copy 12 MB twice.

## Matching

| Question | Rejected | Chosen |
|---|---|---|
| `PORT CHEST`, `CHESTABDOMEN` | Substrings: `EAR` is in `HEART`, `LAT` in `BILATERAL` | Whole words, and a table of compound terms and codes |
| Two attributes disagree | The first one wins | Skip. An unknown word, such as `Brustkorb`, contradicts nothing |
| "PA and lateral", and no other view attribute | Eligible, like an absent view: the lateral image of each such study would get a score | Skip and count |
| Protocol Name, Study Description | Equal evidence: they describe the whole examination | The protocol decides only if it names one view and nothing else names any. The study is ignored |
| `DERIVED`, Secondary Capture | Skip | Eligible: two of the three real chest samples are one or the other |
| Orientation | Normalise every image: the sample leg is stored `R\F`, and a hand is shown fingers up | Only radiographs of the trunk, and a lateral view is never mirrored |

Two codes of the first table were wrong, among them the older one for PA. We then compared it with
pydicom's copy of PS3.16. The word lists are ours and were not tried on a hospital's traffic, which is why the skipped
counts are on the status page.

Contrast is measured on the decoded image, between the quantiles 0.5% and 99.5%. The extremes would pass a blank image with
a marker. The model's tensor would pass one after letterboxing or equalisation. None of 4,802 real scans is refused.

## Misread files

The rule is to read a file if it has one plausible meaning, and otherwise to refuse it with the cause.

- **A window outside the pixels.** Ignoring it looked friendlier, but an unexposed detector under its correct window is the
  same case, and its noise would be stretched and scored. It is refused. A large uniform background may still be clipped,
  so the rule needs the clipped pixels to differ.
- **A white marker** decided the bit depth of a 16-bit PNG, and the extremes of a DICOM image without a window. Both now
  disregard the darkest and brightest value and 1% of the rest, and refuse what is then ambiguous. An antialiased label
  on 2% of a 12-bit image defeated that, so a PNG now disregards 10%. A DICOM image also fails if its middle 80% span less
  than a sixteenth of the range.
- **Excess pixel data** is padding if it is constant. A square image with one extra row has the length of one with an extra
  column, and a black border makes that excess constant too, so the smoother of the two readings decides.
- **Bits above Bits Stored** are an overlay or a part of the value. Masking an overlay smooths the image, and masking value
  bits roughens it. The first version compared horizontal neighbours, and missed a small test image, where the jumps between
  rows dominate. Vertical neighbours have no such jumps.
- **Padding** becomes black only without a window. With one, the rendering stays pydicom's, which vendors train on.
- **Bytes after the pixel data.** DCMTK's `dcmStopParsingAfterElement` looked made for this and passed every test, but
  mutated files under AddressSanitizer showed that it dereferences a null pointer. A parse error is now ignored once the
  pixel data has been read whole. After that, 30,629 runs on mutated DICOM and TIFF files with random preprocessing gave no
  report from AddressSanitizer or UBSan.
- **libtiff 4.5** refused an uncompressed tile of 512 bytes when it read through callbacks. It reads it from a mapping.
- **A hard address space limit** below 3 GiB stopped every decoder, since raising it needs a privilege. The lower limit stays.
- **The seccomp filter** is built with libseccomp, and a kernel without filters is now an error instead of no sandbox.

**Cost.** A full histogram for the window check, and a scalar search for the largest sample, added 7 to 10 ms to a scan of
2500x2500 pixels (40 files through `reference` on one core of a loaded machine, three alternating runs; 20 to 24 ms before).
With 65,536 sampled pixels and a bitwise OR, the checks and the second parse of the header add 0 to 5 ms.

## `class_0` in a PACS

Requiring labels at compile time would break trials and leave stored versions as they are. A failure report alone would
confirm the scan and then never score it. So a gateway that writes reports answers `A700`, and the sender retries until a
labelled version is active. A request that an older spool holds gets a failure report (fault 19).

## Tests

On 422826b, 72 of the 94 tests in `tests/test_eligibility.py` fail, and 138 of the first 143 in `tests/test_unusual_images.py`
(42 of them already when their colour model is compiled). The others check that ordinary files are still read.

| Fault | Test |
|---|---|
| 13, ineligible images get scores | `test_default_is_a_frontal_chest_radiograph`, `test_blank_dicom_image_is_ineligible`, `test_every_interface_refuses_and_the_gateway_counts`, `test_chest_is_turned_upright`, `test_attributes_beyond_the_first_128_kib_count` |
| 14, chest scans skipped without a trace | `test_chest_scans_with_other_terms_get_reports`, `test_ineligible_scan_shows_its_cause_and_is_counted` |
| 15, misread and refused files | `tests/test_unusual_images.py` |
| 19, `class_0` | `test_model_without_labels_gets_no_dicom_scan_until_it_has_them`, [but not for scans of 0.1.0](bugs/scores-become-failure.md) |
