# An HL7 message lacked issuers, or had a wrong time

**Found by.** An independent tester of the specifications (a model), and two reported cases.

| Symptom | Cause | Fix |
|---|---|---|
| PID-3 and OBR-3 had no assigning authority (`message_omits_universal_issuer`) | Only the local name was written | The universal ID and its type follow it |
| A party could not be `NAME^OID^ISO` | `^` was escaped, and the whole value limited to 20 bytes | MSH-3 to MSH-6 have the type HD |
| OBR-7 was an hour off for an image of the other daylight saving period (`observation_time_has_wrong_offset`) | MSH-7's offset applies to every time without one | MSH-7 has no offset. OBR-22 has the same time with it |
| With `TZ=EST5`, the gateway's times were UTC (`posix_time_zone_is_read_as_utc`) | Abseil reads only zone files | The C library gives the offset, also for the statistics and for `study --hours` |
| OBR-2 and OBR-19, and a report's order numbers, could name another order than the accession number | They came from the first item of Request Attributes Sequence | They come from the item with that accession number, or else one without any |
| Several `supersedes` segments had equal keys | OBX-4 was empty | It numbers them |

**Rejected.** Giving OBR-7 the gateway's offset for that date. A gateway in a container runs in UTC, and would declare every local time as UTC.

**Cost.** A `^` in a party's name now separates components.

**Test.** `test_issuers_have_their_universal_ids`, `test_order_numbers_belong_to_the_accession_number` and `test_header_has_designators_and_gives_a_local_time_no_offset`.
