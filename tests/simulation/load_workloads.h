// The arrivals of a load test come from the generator that also times the set-up's disk writes. So one more write in a
// publication would give every seed another workload. These positions keep the workloads of release 0.2.1.
// See journal/pinned-workloads.md.
#pragma once

#include <chrono>
#include <map>
#include <tuple>

#include "base/event_loop.h"

namespace twinfer::simulation {

using namespace std::chrono_literals;

struct WorkloadStart {
  size_t draw_count = 0;      // Of the scenario's generator, before the first arrival.
  Duration setup_duration{};  // Sets the arrivals' phase against the nodes' periodic timers.
};

// By seed, pair count and scans per weight mask.
inline const std::map<std::tuple<uint64_t, size_t, size_t>, WorkloadStart> kWorkloadStarts = {
    {{0, 1, 4096}, {1188, 28915362ns}}, {{0, 1, 1}, {12590, 28915362ns}},   {{0, 2, 4096}, {2332, 30844449ns}},
    {{0, 2, 1}, {25137, 30844449ns}},   {{0, 3, 4096}, {3476, 29626489ns}}, {{0, 4, 4096}, {4623, 28241954ns}},
    {{0, 4, 1}, {50235, 28241954ns}},   {{1, 1, 4096}, {1188, 26312583ns}}, {{1, 1, 1}, {12591, 26312583ns}},
    {{1, 2, 4096}, {2332, 28218997ns}}, {{1, 2, 1}, {25139, 28218997ns}},   {{1, 4, 4096}, {4620, 27971051ns}},
    {{1, 4, 1}, {50231, 27971051ns}},   {{2, 1, 4096}, {1188, 25366377ns}}, {{2, 1, 1}, {12592, 25366377ns}},
    {{2, 2, 4096}, {2337, 33032670ns}}, {{2, 2, 1}, {25143, 33032670ns}},   {{2, 4, 4096}, {4623, 29028216ns}},
    {{2, 4, 1}, {50232, 29028216ns}},   {{3, 1, 4096}, {1188, 29807761ns}}};

}  // namespace twinfer::simulation
