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
