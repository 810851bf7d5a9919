# An image with a declared modality or body part was scored upside down

**Found by.** An independent tester of the connectors (a model), with `declared_terms_skip_reorientation`.

**Symptom.** A model declared the modality `DR` and the body parts `RIB` and `HEART`. Such a file with Patient Orientation `R\H` got 0.047 instead of 0.988.

**Cause.** The orientation had its own short lists of modalities and body parts, and left everything else as stored.

**Fix.** A term is radiography or trunk, known to be neither, or unknown. The first lists now have the other terms of the trunk, spine included. An image with an
unknown term is ineligible if its orientation would need a turn, so a missing word can only withhold a score. A model that takes every image gets it as stored.

**Rejected.** Turning everything but the known limbs: a hand is shown with its fingers up, so an unlisted word for one would be scored upside down.

**Cost.** Images of the spine that are not stored upright get other scores than before.

**Test.** `test_declared_term_is_turned_upright_or_refused`.
