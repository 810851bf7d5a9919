# The layout of the server, and one Python harness

**Problem.** `server/` was one flat directory, and `launcher/` mixed what every production node needs with the development
cluster. Tests and benchmarks had four cluster drivers and four metrics parsers, and imported each other through `sys.path`.

| Decision | Alternative, and why it lost |
|---|---|
| `BundleInventory` (formerly `TriplePool`) is in `server/session/` | In `supply/`. It sends on the peer link and appends to the record log, so the move needs two interfaces with one implementation each |
| A pair without dealers presents itself as two dealers, one for each assignment of the roles | A second term, "supplier", which meant a dealer almost everywhere |
| `tests/harness` is a package on `PYTHONPATH`, which `scripts/bench` sets | An installed package, which would tie an environment to one checkout. A fleet's hosts have only a copy of the tree |
| Metrics go through prometheus-client's parser | Prefix matches and regular expressions. One of them matched a label's text anywhere in the line |
| The promise checker is in the harness, and its command line in `bench/faults/` | Tests that import a benchmark |

The design study's stress scripts import `harness.processes.read_machine_cpu_ticks`, which d58878e6 deleted with the expected failure after CPU steal. It has no successor: they must read `/proc/stat` themselves.

Merging the drivers exposed a fault in one: `bench/models.py` passed `--dealers` to `cluster down`, which has no such flag.
`tests/runbook_fleet.py` remains a driver of its own, because its job is to run the manual's commands.
