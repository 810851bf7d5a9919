# The failure report of an unbound request named the former version

**Found by.** The record checker ("Unbound failure", seeds 302, 304 and 320).

**Symptom.** A request that failed [before its binding](outage-binds-replaced-version.md) had a null `model_version`, but its SR, overlay and HL7 message named the version that the gateway had known last.

**Cause.** The renderers ignored `is_unbound`.

**Fix.** They omit the version, and the SR's device UID follows from the model's name.

**Cost.** A receiver must accept a failure without Algorithm Version.

**Test.** `FailureOfAnUnboundRequestNamesNoVersion`.
