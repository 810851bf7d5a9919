# Refused tensors were not counted

**Found by.** An independent tester of the operations (a model).

**Symptom.** Tensors for a retired model got 404, and `TwinferGatewayLacksModel` stayed silent.

**Cause.** The route returned before the counter and the access log.

**Fix.** It records an unresolved model and an invalid tensor.

**Test.** `test_patient_identity.py`: `test_refused_tensor_is_counted_and_logged`.
