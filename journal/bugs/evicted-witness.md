# One gateway's reconnections evicted the witness of another

**Found by.** A lead of an independent tester (a model).

**Symptom.** After 256 connections of a hospital's other gateways, a server no longer had the witness of a stopped one, whose restored
snapshot would then pass for a restart.

**Cause.** The server evicted the hospital's oldest witness.

**Fix.** It evicts the oldest one of the certificate name that has the most. Gateways that share a certificate still share their entries.

**Test.** `BadInputTest.ReconnectionsOfOneGatewayEvictNoWitnessOfAnother`.
