# `publish` confirmed a share whose file was lost

**Found by.** An independent tester who followed earlier leads (a model).

**Symptom.** The command exited with 0 and wrote nothing, and the model was out of service after the server's restart.

**Cause.** The server answered from memory.

**Fix.** It verifies the file at the start of an upload, and after another server has read it. A bad file is then replaced by
the upload or by a copy, while the share in memory keeps serving.

**Cost.** One more read and hash of the file per publication or copy.

**Test.** `APublicationReplacesTheLostOrCorruptFile…` in `tests/model_lifecycle_test.cc`.
