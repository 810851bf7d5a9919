# A publication did not restore the active version's lost share

**Found by** an independent tester of the core (a model), with `republication_omits_active_version`.

**Symptom.** A file had been published again with `--new-version`, and its first version had stayed active. After the only follower lost its disk, `publish` exited with 0, and the model stayed out of service.

**Cause.** `publish` sent only the record's latest sharing.

**Fix.** Without `--new-version`, it first publishes each recorded version that is not retired, that is active or on any server, and that a party lacks.

**Regression.** An independent tester (a model) showed with `former_retirement_prevents_republication` that a former owner's retired version failed the command first. A version that any server reports as retired is now skipped,
the active one goes first, and another one's failure is a warning. `test_publication_restores_no_version_that_a_former_owner_has_retired` shows it.

**Left.** A retired version's lost share is not restored, since servers take no upload of it.

**Cost.** One more upload per lost version.

**Test.** `test_publication_restores_each_lost_version_of_the_file`, and the script.
