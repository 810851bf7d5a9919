# A description of two views overruled View Position

**Found by.** An independent tester of the clients (a model).

**Symptom.** A PA image was skipped if its series was `Torace față și profil`, `CHEST PA/LAT/OBL` or one of nine others.

**Cause.** The lists knew only the lateral word of these descriptions. Only `PA and` named a frontal image beside a decubitus or
oblique one.

**Fix.** In "X and lateral", with the conjunction in any of about 20 languages, X is a further view unless it is a body part. So
a frontal word need not be listed. A list that has a frontal and a lateral item before the oblique or decubitus one names all
three, and `with decubitus` equals `and decubitus`. Another attribute must still tell which image this is.

**Rejected options and cost.** If View Position always won, the lateral images of devices that write a fixed `AP` would be scored.
A comma alone separates no views, since some devices write `CHEST,AP,DECUBITUS` for one.

**Test.** `test_further_words_keep_the_eligibility`.
