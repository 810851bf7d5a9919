# The unit and the dashboard, on real services

**Problem.** The unit had passed only `systemd-analyze verify` and a shell stand-in. Here the Debian package was installed
in a minimal Debian 12 root and booted with `systemd-nspawn` (systemd 252, a private network). The runbook's commands were
extracted from the installed pages and run unchanged. The second server used a copy of the unit.

The sandbox needed no change: servers, a dealer, a gateway, its decoder processes and name resolution all worked.
`systemd-analyze security` rates the exposure as 1.5. `MemorySwapMax` was not tested, since the host had no cgroup v2
memory controller.

| Step | Before | Now |
|---|---|---|
| Start on a port in use | `systemctl` exited with 0 | It exits with 1 (`Type=notify`) |
| Reload a file that moves a dealer to the other region | `systemctl` exited with 0, and the node kept its old file and revocations | It exits with 1, and the journal has the cause |
| "Apply a cluster file" on a gateway | Named the unit `twinfer@hospital`, and failed | The runbook separates `ROLE` from `SERVICE` |
| DICOM on port 104 | `Permission denied`, with no documented remedy | The runbook has the drop-in |
| The installed README | Its links to `docs/` were broken | The packages keep the layout |

With one pair at 5 scans/s, a reload, a renewal, a restart, a SIGKILL and a dealer's restart failed none of 117 requests;
the p99 was 2.4 s. Installing the package again left the processes running.

| Option | Outcome |
|---|---|
| Report the start only at readiness | Rejected. A pair's first server would time out until the other operator starts the second |
| Link libsystemd | Rejected. The protocol is one datagram, and the archive would carry the library and its dependencies |
| `Type=notify-reload` | Needs systemd 253 |
| `twinfer config reload`, which sends SIGHUP and reads `/status` | Chosen. `cluster reload` already had this logic, and both now share it |

Wrong guess: a reload directly after a start would kill the process before it blocks SIGHUP. That happened in none of 40
tries, probably because the unit's configuration check ran first.

## The dashboard

Grafana was not available from the package sources at hand, so the dashboard has still not been rendered. Its 27 queries
were run as range queries in Prometheus, on two pairs at 8 scans/s for 70 s. All returned data, and two were misleading.

- The latency panel showed a p50 of 0.75 s and a p99 of 0.995 s where the client measured 0.63 and 0.66 s, since one
  bucket spanned 0.5 to 1 s. Buckets are now 0.25 s wide up to 3 s.
- A healthy pool was "empty in 22 s". The rule used only the pool's slope, so in `promtool` a retirement that halves a
  pool also fired `TwinferPoolEmptySoon`. A supply deficit must now explain half of the fall.

No alert covered a gateway with a full spool or an unreachable PACS, so two were added. `promtool check metrics` objects
to the suffix `_count` on eight gauges. They keep it: it is the project's suffix for counts, and none collides with a
histogram.
