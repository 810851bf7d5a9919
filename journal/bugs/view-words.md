# Descriptions named the wrong view

**Found by.** An independent tester of the compiler and the decoders (a model). The short word lists were known from the
journal.

**How it showed.** A frontal scan described in Japanese or Hungarian was skipped, and so were `CHEST P/A AND LATERAL`, `Chest
PA half dose` and View Position `SUPINE`. `Chest L.Lateral`, and lateral views in other languages, were scored.

**Cause.** Words were matched in the undecoded bytes, where the Japanese "frontal" ends in `LL`. A period joined an initial
to any word. The lists had lateral words without their frontal counterparts. Any "dose" outside four phrases meant a dose
screen.

**Fix.** Descriptions are decoded, and GLib folds their case, accents and width. A period joins only initials. The lists,
which are model-written and were not tried on a hospital's traffic, have more languages. "PA and" before "decubitus" or
"oblique" names a further view. A View Position that names only a posture counts as absent. "Dose" beside a view or a body
part is no dose screen, except in a Secondary Capture or in Image Type.

**Rejected options and cost.** No list covers every language. Refusing each image without a known view would skip the many
frontal ones that name none, and a hospital can already choose that with `dicom.views`. Body parts are not decoded: the
decoder process, which cannot load iconv's modules, needs the same reading to turn a chest upright.

**Open: a word outside the lists.** Two files can differ only in one unlisted word, which means "lateral" in one and "bedside" in the other. So
a rule on the attributes either scores both or skips both. Skipping both drops the ordinary scans of every device that writes no view, and
only the hospital knows whether it has such a device. That leaves the pixels. We tried two tests on 84 lateral and 782 frontal radiographs of
the GitHub repository `ieee8023/covid-chestxray-dataset`, on our 4,668 paediatric frontal ones, and on the 782 with one lung painted opaque:

| Test | Lateral refused | Frontal refused | Paediatric | Opaque lung |
|---|---|---|---|---|
| Correlation of the left and the mirrored right half | 50% | 0.8% | 0.8% | 35% |
| | 90% | 4.9% | 22% | 77% |
| A bright spine between two dark lungs | 50% | 0.8% | 0.4% | 90% |
| | 90% | 6.1% | 4.6% | 99% |

Both skip the sickest patients first, so neither is in the product. A trained classifier of views would be a new feature, and has errors too.

**Test.** `test_view_in_a_description` and `test_default_is_a_frontal_chest_radiograph`.
`test_lateral_view_in_an_unlisted_language_is_ineligible` is an expected failure.
