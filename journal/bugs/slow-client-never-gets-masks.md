# A slow HTTP client never got its masks

**Found by** an independent tester (a model), with `slow_client_never_gets_masks`.

**Symptom.** A response of 13 MB was cut off at 2 Mbit/s, each time.

**Cause.** The whole response had to be written within 30 s.

**Fix.** A response has the limits of a request's body: 10 minutes, with no pause above 30 s.

**Test.** The script, whose client now gets all bytes in 54 s.
