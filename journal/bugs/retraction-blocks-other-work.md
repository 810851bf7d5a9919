# A waiting retraction blocked other messages, or an erasure

**Found by.** An independent tester of the clients (a model).

| Script | Cause | Fix | Test |
|---|---|---|---|
| `busy_former_study_blocks_messages` | A message whose preceding retraction awaited another study's lease was due again at once, so other patients' messages waited 28 s | It is due after a second | Only the script, since the effect is a time |
| `removed_receiver_blocks_erasure` | The drop of the destination `hl7` left its retractions | It drops them too | `DropOfTheReceiverEndsItsRetractions` |

**Cost.** Such a message can leave a second later.
