# Results lost their heat maps before their retention ended

**Found by.** A reader of the code and the journal (a model).

**Symptom.** Once the spool was a quarter full, stored outcomes changed.

**Cause.** Maps were removed on purpose, to leave space for new scans.

**Fix.** That step is deleted.

**Cost.** A spool whose limit is below the maps of one retention period refuses new scans.

**Test.** `OverlayStorageTest.ResultsKeepTheirMapsInAFullSpoolUntilTheyExpire` replaces the test of the removal.
