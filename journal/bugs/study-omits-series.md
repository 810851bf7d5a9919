# A study omitted series and images, and exited with 0

**Found by.** An independent tester of the connectors (a model), with `study_omits_declared_modality`. The truncated listings were left open by [the fix for days](study-omits-truncated-day.md).

**Symptom.** With a model for `CR,DX,RG`, `study --pacs` had 4 rows for 8 eligible images. A PACS with a limit of 3 matches hid the fourth study of an accession
number, series of a study, or image of a series.

**Cause.** `--modalities` defaulted to `CR,DX`, and other series were skipped silently. Only the answers for days were checked against the limit.

**Fix.** The model's metadata names its modalities, which are the default, and the summary counts the other series. A listing is compared with the PACS's Number of
Study Related Series or Series Related Instances. Without those, one that is the largest so far starts the search for the limit, and fails if it equals that.
The listed images still get their rows.

**Rejected.** `*` as the default for a model that takes every modality: it would retrieve every CT of the archive. Such a model needs `--modalities`.

**Cost.** One more query for each study. A PACS without counts can still truncate unseen if it has fewer studies than its limit, or a lower limit for images.

**Tests.** `test_modalities_default_to_those_of_the_model_and_the_others_are_counted` and `test_truncated_listing_fails_and_its_images_get_rows`.

## Without counts or a known limit

A reviewer of the known issues (a model) noted that last case. Of four images of a series, three got rows, with exit code 0.

- A listing of several images that is the largest so far, and has no count, is compared with a retrieval of its whole series, to which no limit for queries applies. The cost is a second transfer of such series.
  An independent tester of scores (a model) showed that a failed or queued retrieval counted as a confirmation, and that a late instance which references the requested one displaced it. Now a failed retrieval
  fails the listing, queued instances are acknowledged and awaited until the run's end, and an instance is known by its own UID element. Another tester (a model) hid an image behind a pause of over 2 s, so such a run now ends only after 60 s without an instance.
  It also found that the series' class was not proposed for C-GET (`test_complete_series_of_another_class_is_confirmed`).
- A day whose parts have more studies than its answer now shows the limit, which the series' listings are then checked against.
- A refused query for a study's count no longer fails its listing. That query had broken the script `refused_day_is_not_split`, whose PACS answers only queries with a Study Time.

- An independent tester of the compiler and `study` (a model) ended a queued transfer after its first instance, which confirmed the listing. Now each listed instance must arrive. A deflated instance hid its UIDs,
  so its series failed and its C-MOVE gave no image; its start is now inflated.
- A listing of several series that is the largest answer so far is repeated for each selected modality, which shows radiographs behind a truncated CT or SR series. Such a PACS gets one more query per modality.

**Failed attempt.** For a study with more series than the limit, in an archive with fewer studies than that, we compared the listing with a retrieval of the whole study. That passed the test below.
But an independent tester of the compiler and `study` (a model) broke complete studies with it: a queued C-MOVE of a CT study delayed the next radiograph beyond its timeout, and an unselected instance above 256 MiB counted as
an unlisted series. It also still confirmed a truncated listing if the PACS ended the C-GET at a class without a context. Those cases are more common than the bug, so it was undone.

**Open.** That study, if it has more series of one selected modality than the limit. Every answer to a query then equals that of a smaller archive.

**Refuted.** A resumed study keeps a row if the PACS corrects one image, but still answers with the study's former patient and order. The PACS then files the image under those, and the manual promises a new row for a changed study.

**Tests.** `test_truncated_images_fail_without_counts_or_a_known_limit`, `test_limit_that_a_split_day_shows_applies_to_series`, `test_partial_retrieval_of_a_series_confirms_no_listing`,
`test_deflated_instances_show_the_completeness_of_a_series`, `test_query_by_modality_shows_a_truncated_listing_of_series`, and the expected failure
`test_truncated_series_fail_in_an_archive_with_fewer_studies_than_its_limit`.
