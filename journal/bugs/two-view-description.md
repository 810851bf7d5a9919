# A description of two views overruled View Position

**Found by.** An independent tester of the clients (a model).

**Symptom.** A PA image was skipped if its series was `Torace față și profil`, `CHEST PA/LAT/OBL` or one of nine others.

**Cause.** The lists knew only the lateral word of these descriptions. Only `PA and` named a frontal image beside a decubitus or
oblique one.

**Fix.** In the Series Description "X and lateral", with one of 12 conjunctions, X is a further view unless it is a body part. So
a frontal word need not be listed. A list that has a frontal and a lateral item before the oblique or decubitus one names all
three, and `with decubitus` equals `and decubitus`. Another attribute must still tell which image this is.

The same tester noted that `LTLAT`, `CXRLAT` and `LLATERAL` were scored. They are now lateral.

**Rejected options and cost.** If View Position always won, the lateral images of devices that write a fixed `AP` would be scored.
A comma alone separates no views, since some devices write `CHEST,AP,DECUBITUS` for one.
The first version also had the conjunctions `e`, `i` and `y`, and applied to protocols. An independent tester (a model) showed that it scored
the Swedish `Lungor i profil`, which 0.2.0 refused.

**A later attempt.** A further tester showed that `CHEST,AP,LAT,DECUB`, one lateral decubitus image, was then scored. With commas, that
text has two readings, so it is refused again, and `CHEST PA, LATERAL, DECUBITUS` of the first tester's script with it.

**Test.** `test_further_words_keep_the_eligibility`.
