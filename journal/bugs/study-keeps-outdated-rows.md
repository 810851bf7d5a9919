# A resumed study deleted rows, or kept outdated ones

**Found by.** An independent tester of the connectors (a model), with `study_deletes_rows_of_other_dates` and `study_findings_keep_former_threshold`, and
a reviewer of the manual (a model).

| Symptom, each with exit code 0 | Cause | Fix |
|---|---|---|
| A run for February deleted January's rows with an unapproved description | All such rows were removed at the start | A new row is appended, and only then supersedes the former |
| An image that the PACS had corrected kept its former patient | A row's existence was enough | The study's attributes are queried. A difference retrieves the image again, and a selected row without an image fails the run |
| So did one that a correction had moved to another date, as an independent tester of that fix (a model) found | Only the image's existence was checked | Its study's attributes are compared too |
| Findings had the thresholds of the first submission, under the current header | They were copied from the stored result | They follow from the scores, and a file that contradicts the thresholds is not resumed |
| A changed file without a UID got a second row under another spelling of its path | [A row did not identify it](study-path-spelling.md) | The column `resolved_path` |

**Rejected.** Retrieving every image again on a resume: 100,000 images take over five hours at the default rate. Deleting the row of an absent image: an
archive may purge images, and the row is the user's data. Rewriting the file for each replaced row is quadratic.

**Cost.** One query per resumed study. A new file has one more column, and an existing one keeps its header and its former behaviour. Pixels that change
under the same UIDs and attributes are still not noticed.

**Tests.** `tests/test_study_corrections.py`, and two former expected failures of `tests/test_study.py`.
