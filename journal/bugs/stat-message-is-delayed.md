# Another study, message, destination or gateway delayed a STAT message

**Found by.** Independent testers of the connectors, the limits and the record of requests (models).

| Symptom | Cause | Fix |
|---|---|---|
| Behind a slow destination (`slow_destination_delays_hl7`) | Its workers' idle associations for queries occupied Orthanc's four threads | A store first releases that association, unless the previous one took under 250 ms |
| Behind a study of 300 images (`large_study_delays_other_messages`) | Queries for each earlier image, and one queue in order of arrival | [No such queries](../study-priority.md). Within a priority, a claim prefers studies without a message in the last second |
| Behind an unanswered retry (`unanswered_retry_delays_urgent_message`) | The default was one connection | By default a further one opens once no attempt has started for 1 s, up to 4 |
| Beside a gateway without the PACS (`gateway_without_pacs_delays_messages`), and after the PACS's outage (`stat_message_waits_after_pacs_outage`) | Each failed association doubled the report's delay, for every gateway | A worker holds no report while it connects. After a failure it defers without a delay, and pauses itself |

**Rejected.**

- Sending STAT results first: a report's lane would reveal its result to the database.
- Four connections under any backlog: a receiver that serves one at a time would leave three messages unanswered.
- Aborting a slow message for a waiting one: a receiver that is always slow would never get to acknowledge.
- Claiming nothing without the PACS: no report would become overdue, and one that an administrator has released without the query would wait.

**Measured.** `scripts/bench gateway/hl7_delay.py`: the median and the maximum of 45 scans, in seconds from the submission. One run each, on 4 cores of a busy Intel Xeon at 2.8 GHz (load average 70 to 120).

| Case | Release 0.3.0 | Now |
|---|---|---|
| Control | 0.04, 0.07 | 0.07, 0.12 |
| Another destination takes 8 s per instance | 8.1, 14.8 | 0.06, 0.11 |
| Another study has 300 images | 70, 77 | 0.10, 0.20 |
| Another message is unanswered | 6.9, 30.0 | 0.36, 1.01 |
| Another gateway lacks the PACS | Not all within 100 s | 0.23, 0.64 |

A second run, after connections had got their maximum age, had maxima of 0.09, 0.11, 0.14, 1.03 and 0.31 s. In bursts of 30 scans beside a gateway without the PACS, the slowest of 600 messages took 3.4 s with the
whole deployment on two cores, and 6.0 s on one.

**Cost.** Each new association for queries costs two more commits, and a slow destination needs one for each report. With `max_connection_count = 1`, an unanswered message still delays the others.

**Test.** `tests/test_hl7_delays.py`, and `LargeStudyDelaysNoOtherMessage`.
