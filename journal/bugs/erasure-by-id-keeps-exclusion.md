# An erasure by request id kept the image's exclusion

**Found by.** A tester (a model) that sent an image with a wrong view, corrected it, and erased the request by its id.

**Cause.** That selector matched no exclusion, so the refusal's Patient ID and UIDs stayed.

**Fix.** It now also matches the exclusions that list the image under the request's patient. Their other images are not refused, since nobody has
selected those, and a correction may still make one eligible.

**Test.** `ErasureByIdIncludesTheExclusionsOfItsImageUnderItsPatient`.
