# Large shares on slow links

A share may have 16 MiB, but every timeout and quota between a hospital and a server assumed 200 kB and a few scores. Testers (models) showed six ways in which a legal scan
never got its result, or excluded other hospitals. All figures are from 32 shared AMD Zen 4 cores beside builds, one run each; the links set them, and not the CPU.

## What counts as progress

| Option | Verdict |
|---|---|
| Send shares in chunks of 64 KiB | A cancellation would stop an upload, and reports would pass a download. It needs reassembly, a second format for servers of 0.3.0, and a new wire checker. Not built |
| Servers report the bytes that they have received | The report waits behind a download on the same connection |
| The client's send queue | The kernel takes 1 MiB at once, which is 1.7 s at 5 Mbit/s and hides every ordinary share |
| **The kernel's acknowledged bytes (`SIOCOUTQ`), and each received TLS record** | No message is needed, so it also works with older servers. A proxy acknowledges early, by its buffer |

A client reads without `SO_RCVLOWAT`, since a threshold of 512 KiB would hide 0.8 s of a download. A server is silent only while no byte arrives. The time in which a pair's shares
move is added to a request's timeouts, up to 120 s, and a server closes a connection on which one share takes longer.

## The leader's wait for the second share

| Option | Verdict |
|---|---|
| Wait 120 s for the partner of a seed | A share that is lost in a one-way partition would hold its request until the deadline |
| Hold the seed back until the share has nearly arrived | It costs a round trip wherever the client guesses wrong, and the client needs a timeout of its own |
| Send the seed again after the refusal | Safe, but a share would appear twice on the wire, which the single-use checker rightly forbids |
| **The client tells the seed's server each second that the upload has progressed** | One field in each protocol. The 5 s stay, and now count missing progress |

## A server's memory

The budget for shares in transit (1/32 of the limit) and that for queued ones (2/32) are now one. A hospital may hold half of what the others leave. The least limit that `publish` accepts
is unchanged, and holds three of the largest shares: two hospitals upload one each, and a third remains for small scans, however many hospitals wait. "Half of the budget, or one share" would have let three
slow hospitals fill it. The hospital that has waited longest has its share counted as reserved against shares that are at least as large.

An output share is reserved under the same rule when its attempt arrives, so a server refuses before it consumes a bundle. That budget is 3/32 of the limit or 64.5 MiB, and outside
the limit, like the 4 MiB per hospital that it replaces for results.

## A client's link

- **A window for each pair, and one across them.** Beyond 2 MiB plus the last 0.5 s of acceptances, or on a pair whose last upload took over 1 s, a pair gets one live share at a time.
  An idle pair always gets one, so slow paths block no other. A refused share counts until it has left.
- **A budget for each version**: 32 MiB of open uploads and downloads, plus what the link has carried in 15 s. Without it, a batch's results would share the link so that each missed the 120 s.
- **No duplicate of a large scan that progresses.** The first version lacked this, and the simulator's new phase found it: in seed 1904, a lagging scan's duplicate added 38 s to 114 s of downloads.

## A vendor's link

All 128 uploads ran at once, so no chunk arrived within 60 s. Now 4 run, and one more for each chunk that was confirmed in the last 2 s. An upload without progress for 2 s leaves its slot to another.
Servers are served in order, and the waiting ones copy the share from their operator's others. In simulation, 64 pairs at 10 Mbit/s take under 1.1 times the link's time for 128 shares without those
copies, and under half of it with them. At 1 Gbit/s the window adds under 0.5 s.

## Results

| Script | 0.3.0 | Now |
|---|---|---|
| `largest_shares_cross_slow_link`: 16 MiB in and out, 5 Mbit/s, a deadline of 10 s | Refused | 82.9 s, of which the link needs 80.5; one attempt. Another hospital's 172 scans took at most 0.23 s |
| `large_masks_get_no_result`; with `--batch` | No result; 28 to 31 evaluations for 16 scans | 1 evaluation; 16 |
| `download_counts_as_silence` | Failed after 67 s and 24 evaluations | 5.6 s, 1 evaluation |
| `large_input_is_never_accepted`; on a packet-level link of 5 Mbit/s | Refused after 108 MiB; refused | 8.8 s and 12 MiB; 8.6 s |
| `slow_uploads_exclude_other_hospitals`; at the least memory limit | 47 of 47 refused; 32 of 35 | None; none |

Except in the first row, the figures of 0.3.0 are the testers'.

## Left

- A connection carries one message at a time. During a long download, that pair's other results and model answers wait, so the client sends new scans to other pairs. With one pair, they wait.
- A share that a server refuses at its first bytes is still uploaded in full.
- The largest share needs 1.1 Mbit/s, and a result twice that. Below 1 Mbit/s a path counts as slow, and a scan gets one second attempt.
- Several processes behind one link do not share their budgets.
