# A clean Debian 12, and the guides as written

The scripts had only run on machines that already had the packages. They were run in a `debootstrap --variant=minbase`
root, as a user with `sudo`, from a fresh clone, on 12 cores that other work overloaded threefold.

| Step | Result |
|---|---|
| `scripts/demo` | Passed unchanged in 6.6 minutes and 29 core-minutes, mostly for the build |
| `scripts/test` | No package was missing. CTest passed. Of the Python tests 922 passed, 8 skipped with a message, and 2 failed (see the last section) |
| The Debian package, in a second root | The runbook's commands gave a pair, a dealer and a gateway that ran as the user `twinfer`, and scores equal to the reference. systemd was not running, so the unit was [run later](systemd-unit.md) |

A second check, in a new root on 3 shared cores, needed no change to the scripts. `scripts/demo` took 16 minutes (29
core-minutes). `scripts/test` took 22 minutes: all 38 CTest tests and 944 Python tests passed, and 8 skipped with a
message. The archive ran a cluster and read DICOM from a path with a space, in a minimal root.

## Orthanc and Prometheus

Installing their Debian packages enables services that listen on the network, on the machine of anyone who runs the
tests.

| Option | Outcome |
|---|---|
| Install, then `systemctl disable --now` | Not tried. The services listen in between, and stay enabled if the script is interrupted |
| `policy-rc.d` during the installation | Not tried. It prevents the first start, but not the start at the next boot |
| Install only their dependencies, and unpack them under `build/services` | Chosen. The root has no unit and no user for either |

## Files as users save them

| Input | Before | Now |
|---|---|---|
| `--labels "a, b, c"` | The labels were `a`, ` b` and ` c`, without a message | Spaces are removed |
| A label file, or a label with a comma | No way to give one | `--labels-file`, with or without a byte order mark and CRLF |
| A trace line with a trailing comma or `NaN` | The request was dropped without a message | An error with the line number |
| A trace with `"hospital": 3.0` | Refused | Accepted |
| A trace line without one of its four keys | Skipped with a warning | An error that names the line and the key |
| A cluster file with CRLF, trailing spaces or blank lines | Another `cluster_file_digest`, so `status` would mark every node | The same digest, which also grew from 64 to 128 bits |
| `Thumbs.db` among the scans | Calibration failed | Skipped, like `desktop.ini`, `__MACOSX` and `DICOMDIR` |

## Tests that need idle cores

On two cores shared with other work, the shaper's rate test was 6.9% off, and the run with every kind of fault lost
requests to overload. It did so on the 12 shared cores too. Wrong guess: `nice -n -15` would give the test its own
cores. Each node has its own session, and with scheduler autogroups a nice value counts only within a session. With
the autogroups raised instead, the default setting passed on two cores, and `scans_per_weight_mask = 1` still left 23
of 859 requests without a result. The checker found no violation in those two runs. No test was changed.

## The guides on the release's code

The Debian package of 67c4116 was installed in a new root. The vendor's, operator's and hospital's commands ran as written,
and 64 of 64 results equalled the reference. Of 128 variants of label, trace, cluster, server and gateway files, 68 gave the
expected result, 60 were refused with a message, and none was misread.

systemd was not running. The nodes ran as `twinfer`, without capabilities or new privileges, under libseccomp filters for
the unit's `@system-service` and for writable, executable memory. The decoder added its own filter to these, and read six
DICOM transfer syntaxes and three character sets. It uses `prctl`, which that group allows.

| Finding | Outcome |
|---|---|
| On a cluster file with CRLF, the runbook's commands to revoke, drain and remove a CA changed nothing, and exited with 0 | Their patterns no longer depend on the line end, and a revocation that matches no line prints an error. They still match text, not TOML |
| `config check gateway` accepts a missing or corrupt `http.private_key` | It loads every TLS file of `[http]` and `[dicom]` |
| An `http.private_key` that only root can read gives `unknown OpenSSL error` | The message has the system's cause |

In another new root, with only `sudo`, `git` and `ca-certificates` added, the README's commands ran unchanged on a fresh clone
of 54f8518, with 20 cores and an empty ccache. `scripts/demo` took 2.1 minutes (25 core-minutes), and `scripts/test` 14.3
minutes. All 41 CTest tests and 987 Python tests passed. Eight skipped with a message: six need real scans, and two PyTorch.

## Release 0.2.0

A model that wrote none of the code ran these checks on 234828e, and wrote this section. Three `minbase` roots ran as an
ordinary user, on 18 cores with a load of about 80. The build's root had a partial copy of a warm ccache.

| Step | Result |
|---|---|
| `scripts/demo`, then the README's steps by hand | Passed unchanged, with 8 of 8 results exact. The demo took 11.6 minutes and 25 core-minutes |
| The three package lists | They install, and cover each program and module that a search of the tests' sources found. pytest collects 1,969 tests |
| 44 tests of packages, Chromium, overlays, Prometheus, PostgreSQL and old data | 36 passed. Seven of the packet link skipped, since they need root, and one needs real scans. All of `scripts/test` was not run |
| The Debian package and the archive, each in its own root without build tools | Each compiled a model with thresholds and heat maps, and ran a cluster and a gateway. Logits equalled the reference, and the gateway's overlay equalled `infer`'s byte for byte. systemd was not running |
| The vendor's guide and the hospital's `study`, on a local cluster | Passed |

| Finding | Outcome | Test |
|---|---|---|
| Without a font, the archive's overlay failed with Cairo's `invalid value (typically too big)`. The check counted font families, but Pango always lists its generic ones | It loads a font instead, and the error names the packages | `test_a_missing_font_is_named_and_loses_no_result` |
| With only `fonts-dejavu-core`, the picture was right, but Fontconfig printed an error | The manual also names `fontconfig-config` | |
| `scripts/bench` could not start the two plotting scripts, since its environment lacked Matplotlib | It is a requirement | `test_every_script_starts_with_the_packages_that_scripts_bench_installs` |
| No upgrade step covered the moved scripts of `bench/`, or reports that are held after a long stop | The changelog has both | |

### The commands and data of 0.1.0

Reading the changelog cannot show what it omits, so the two binaries were compared by script. The first, third and fourth rows
used a build from just before 234828e.

| Method | Result |
|---|---|
| Each flag in the 37 help pages | All remain |
| The keys and types of 12 commands' JSON, of the history and of HTTP responses, and every metric | Only `twinfer_running_scan_limit` and STOW-RS's Retrieve URL are gone. Both have an upgrade step |
| 0.1.0's tests of the runbook, HTTP, access, reloads and commands, after the upgrade steps for `--dealers` and the contract | 108 of 111 passed. One meets the documented refusal of cleartext DICOM, one expects `priority=urgent` to be refused, and one expects a JSON schema for the new overlay's PNG response |
| The commands of `bench/` and `tools/`, shortened and with the bundled model | Passed. Of the fault scenarios only `cut` ran. `inject_faults.py` and the promise scripts ran only with `--help`, and the PyTorch tools not at all |
| A cluster directory of 0.1.0 after SIGKILL: three versions (active, published, retired), finished and pending requests, and undelivered reports | It opened with dealers and without. The audit's counts and the versions' states were equal, and so was a finished request's JSON. Its idempotency key replayed it, pending scans got 0.1.0's logits, and each report arrived once. Publishing again gave the same version |
