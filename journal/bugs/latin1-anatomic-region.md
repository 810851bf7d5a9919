# An anatomic region in Latin-1 was no chest

**Found by.** An independent tester of the clients (a model).

**Symptom.** Without Body Part Examined, a local code with the meaning `Tórax` in `ISO_IR 100` got `ineligible (body_part)`.

**Cause.** Body parts were read as UTF-8.

**Fix.** A value that is no valid UTF-8 is also read as Latin-1. The listed body parts have only Latin letters.

**Rejected option and cost.** Decoding by the character set needs iconv's modules, which a decoder process cannot load. The image would then be eligible, but not turned
upright. No cost is known.

**Test.** `test_anatomic_region_in_latin1_is_eligible_and_turned_upright`.
