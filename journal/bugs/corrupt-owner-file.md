# A corrupt owner file rejected the vendor for good

**Found by.** An independent tester of the core (a model).

**Symptom.** After a flipped bit in each of a name's three files, a server rejected every record of that name, since it belonged to
"veneor".

**Cause.** `NAME.owner` was the only file of the store without a signature, a checksum or a version.

**Fix.** It is a container with a SHA-256. A corrupt one is ignored, and the server copies the owner from its operator's other servers.

**Cost.** None measured.

**Test.** `AServerReplacesTheCorruptOwnerFile…` in `tests/model_lifecycle_test.cc`.
