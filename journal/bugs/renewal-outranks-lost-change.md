# After a restore, a renewal outranked the lost change that a gateway still had

**Found by** an independent tester of the model lifecycle (a model), by reading.

**Symptom.** All servers lost a restriction in a restore. The vendor activated a version and ran `renew-records`. A gateway then brought the lost restriction's claim, but the excluded hospital was still served.
After a lost activation, a restriction and a renewal, the replaced version stayed active in the same way.

**Cause.** A renewal gave each record the name's highest sequence plus one. A change's sequence is the time, so any change after the restore lifted the former records of the other kind above the lost one.

**Fix.** A renewal exceeds only the records that it replaces, including revoked and unverifiable ones. A restriction and its claim share one sequence, as before. Only the vendor's command changes.

**Left.** The command of 0.3.0 still renews in the former way.

**Cost.** None.

**Test.** `ARenewalAfterARestoreOutranksNoLostRecordThatAHospitalHas`, whose two cases fail without the fix.
