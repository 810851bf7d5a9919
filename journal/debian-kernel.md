# The package and the link on Debian 12's own kernel

**Problem.** Every measurement of the link ran on Linux 7.3, where BBR is built in. The unit had run only in a
[container](systemd-unit.md), which has its host's kernel. On Debian 12, BBR is a module that the unit may neither load nor select.

**Method.** A minimal root from `debootstrap` booted `6.1.0-50-amd64` in QEMU under software emulation, with no network device. It
installed the Debian package and ran one pair without dealers, under `twinfer@server` and a copy of that unit. Loopback had an MTU
of 1,500 and netem with 15 ms each way. Five scans were compared with `twinfer reference`, and again after a reboot. In every run the
servers had no capability, a seccomp filter, no restart and one session, and the system's default stayed CUBIC.

| Link | | After installation | After a reboot |
|---|---|---|---|
| BBR, with `modules-load.d` and a sysctl in the package; `chest_small`, 0.2% loss | Data connections with BBR | 4 of 4 | 4 of 4 |
| | Restarts of BBR | 13 | 2 |
| | Round trip from `TCP_INFO`, ms | 46 | 39 |
| | Exact results | 5 | 4, and one refusal |
| Reno, with no kernel setting; the tests' residual model, 0.5% loss | Data connections with Reno | 125 of 125 | 125 of 125 |
| | Round trip from `TCP_INFO`, ms | 33 | 36 |
| | Exact results | 5 | 5 |

So the package's BBR setup worked. It was removed all the same, because [the link](real-network.md) now uses Reno.

The refusal was the first scan after the boot: the emulated pair had no bundle within the deadline of 60 s. Scans took 6 to 61 s on
the emulated cores of a loaded host, so **these runs say nothing about latency on 6.1**. The Reno link sent no parity in either run,
although it retransmitted 244 and 301 of 35,000 segments. Nearly all of that traffic was generation, which may be the reason; parity
is unconfirmed on this kernel.

The check itself failed once: its image lacked a new dependency, both commands printed nothing, and it reported equal results. It then
required logits in the output. Each result in the table has them.
