# Rechecks raised false alerts

**Found by.** Independent testers of the specifications and of the connectors (models).

| Script | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `repeated_study_match_prevents_note` | `several_patients`, and no note, with a PACS that returns a study once per location | The recheck counted matches | It counts distinct patients, like the query | `test_study_with_a_match_for_each_location_gets_its_note` |
| `moved_series_raises_false_alert` | `copy_orphaned` for an image in another series of its study | The other series were searched only if the PACS had a report | Also if another destination may have the result | `test_image_in_another_series_raises_no_alert_for_a_copy` |

**Cost.** A query for each series of an absent image's study. Nothing was rejected.
