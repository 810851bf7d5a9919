# Why some wrong reports have no fix

A review of the documented limits (a model) listed these. In each, two histories give the gateway the same evidence, and need different actions.

| Case | The correct history with the same evidence | What the only other action would cost |
|---|---|---|
| No C-GET, and a correction that changes no C-FIND answer | An uncorrected image | Every report would need a person. This holds only for a PACS that allows no retrieval. Where it allows C-MOVE, the gateway could use that, as `twinfer study` does. That was not built, and stays open |
| A copy that never arrives, without the original's Study Date and Time, or without an exposure time | No copy exists | The hierarchical model has no other key that a correction keeps. The [search by date](copy-without-optional-keys.md) was tried, and delayed or withheld right reports |
| Only the PACS corrects an image, after the expiry | No correction | A query needs the UIDs that the retention must delete. |
| A serial receiver that discards its answers, and has sent no `AA` after a `CA` | A receiver that sends only `CA` | Waiting 10 s [made other gateways' STAT messages time out](serial-hl7-receiver-is-blocked.md) |
| A receiver that resets an empty priority | One that keeps it | The gateway knows neither the order's priority nor the results of another spool, so any value that it states [can lower a STAT](../study-priority.md). Omitting the message would withhold a result |
| A message of 0.3.0 | Any order numbers | That release erased them at the delivery, and the PACS's image is the corrected one by then |

Pixels that only the PACS replaces are no such limit, and [stay open](replaced-pixels.md).
