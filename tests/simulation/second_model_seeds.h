// A rollout draws its model from the generator that also times the run, so one more disk write would give it another
// random graph. These seeds keep the graphs of release 0.2.1 in the first 2,000 scenarios.
// See journal/pinned-workloads.md.
#pragma once

#include <cstdint>
#include <map>

namespace twinfer::simulation {

// By scenario seed.
inline const std::map<uint64_t, uint64_t> kSecondModelSeeds = {
    {33, 0xc64d3bb1d6d78075},   {57, 0x0ad859e9d0a3ff59},   {102, 0xa9624d4dc3f4df7a},  {142, 0x43cd0497bdb28b2b},
    {149, 0x83fe0fb798b23449},  {210, 0xdeee23a32500de7c},  {243, 0xdeed2804da6f3556},  {258, 0x80b6b7fabb989bd9},
    {288, 0xd5e71f5d8327e7e0},  {297, 0x276e85dec6a5fe2c},  {311, 0x3b5d0c4293124a1d},  {352, 0xe274c4428ceb72da},
    {398, 0x4f332eac16b84c31},  {435, 0xd0671aa2d1d95a3a},  {464, 0x577926e8aec0f068},  {491, 0x21ba84904919865f},
    {498, 0xe4228b11f5b0f72f},  {605, 0xbcaa9fcf6eb063d8},  {613, 0x53e9478c68524632},  {654, 0x0b6823bf68dbf5ee},
    {664, 0x9557d1b5fbb52fe7},  {668, 0xdabf89b2a5b27eba},  {678, 0x81a929fa8878ccc0},  {705, 0x98f64dfa492d1b73},
    {740, 0xb1c5a67f4dcf7e25},  {747, 0x41a996fa0a7ee235},  {774, 0xeb995baab2136c40},  {802, 0xfa9efe5613a5f20e},
    {805, 0xb639c2d837734b60},  {817, 0xb47d69b984d77196},  {822, 0x5ea2486479e8b62f},  {908, 0x6fa60a8076f45548},
    {923, 0x9bef61823a40924a},  {942, 0x37d315b23bb3ade1},  {950, 0x3df03c5b99da7efe},  {1006, 0xc433a966185f4078},
    {1022, 0xbc0fc9f1b3a82613}, {1042, 0x70638bcac76f0c0d}, {1099, 0x987e487ed4ccdfd8}, {1104, 0x9357b2c996dded67},
    {1126, 0x218cd7d5a6022a77}, {1169, 0xd480c182beeb63cb}, {1174, 0xeab27dea56541711}, {1183, 0xbe7289d3903ea5fc},
    {1201, 0xffe6171e5f1ab137}, {1230, 0xb31e24a3cbc710b8}, {1251, 0x756dccadd5ea5788}, {1285, 0xb2fed69c88695146},
    {1321, 0x5dba4e29a1e54330}, {1322, 0x8531b2cbeea39dbe}, {1329, 0xdc2acc71c3f80679}, {1330, 0x1cd6fb446b8aa7d9},
    {1346, 0xe2900788aee39493}, {1364, 0xe1ee69f67e874229}, {1435, 0xdbac51151e205295}, {1518, 0x6c3bdd1006817489},
    {1525, 0xed166ebd6b21583c}, {1528, 0x8b19e2ce9526db5b}, {1555, 0x5a72ca65e168ac79}, {1575, 0x577f99bc30d93071},
    {1588, 0xa97092e83928e1a2}, {1604, 0x42a82472f9108f68}, {1620, 0x5b2c84d21a4bed12}, {1649, 0x26f00a694ca30da0},
    {1659, 0x684c5f8654db97f4}, {1708, 0xf4cb5f97e362bf69}, {1726, 0xaafd0edbfbf951b0}, {1743, 0x1fbeb844a182c3da},
    {1770, 0xd782a97eeefb9613}, {1771, 0x6464f636707505fd}, {1793, 0x0d2dea2bc61b93ab}, {1826, 0x45026460105d4d38},
    {1839, 0x4bed7d067d0b3b53}, {1975, 0xb17ba6aeb0b2f4f8}};

}  // namespace twinfer::simulation
