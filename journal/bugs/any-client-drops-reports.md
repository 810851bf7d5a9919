# Any client could drop or release reports

**Found by.** A review of the code and the journal (by a model).

**Symptom.** A client that only submits scans could delete a report, or send a held one.

**Cause.** The routes had no check.

**Fix.** Both need `http.administrators`.

**Test.** `test_patient_identity.py`: `test_only_an_administrator_drops_or_releases_reports`.
