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

**Test.** `test_view_in_a_description` and `test_default_is_a_frontal_chest_radiograph`.
`test_lateral_view_in_an_unlisted_language_is_ineligible` is an expected failure.
