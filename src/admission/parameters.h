// Every constant of the scheduling policy. Only the supply's byte limits describe a link, and none a machine or a
// model. journal/scheduling.md has the experiments.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/event_loop.h"

namespace twinfer::admission {

// The service's promise. It applies at a client until a pair has reported its own `latency_target_s`.
inline constexpr Duration kDefaultLatencyTarget = std::chrono::seconds(3);
// The least ratio of the target to the idle latency. With a ratio of 1, a slow model would run one scan at a time.
inline constexpr double kMinTargetRatio = 1.3;
// A model whose target is this many times another's is *slower*. It gets what the faster one's live scans leave.
inline constexpr int kSlowerTargetRatio = 2;
// A scan yields to faster models' scans for this multiple of the time by which its target exceeds the default.
inline constexpr int kYieldTargetRatio = 3;
// A slower model keeps this fraction of the supply's time, so that no overload of a faster one starves it.
inline constexpr double kMinSupplyFraction = 0.1;
// The fraction of the slack (target - idle latency) that bulk scans may fill. Live scans keep the other half.
inline constexpr double kSpareFraction = 0.5;

// In scans: the largest study. It is the size of a token bucket, and the most slots that are reserved for live scans.
inline constexpr uint32_t kStudyScanCount = 3;
// The highest fraction of a pair's rate at which a hospital's tokens return. The busiest of 40 Zipf hospitals sends
// 23%.
inline constexpr double kTokenRateFraction = 0.25;
// In bundles. A backlog or a backfill leaves this many, or the part of the pool that is refilled at full speed, so that
// a burst of new scans meets the target.
inline constexpr uint32_t kBacklogReserveCount = 3 * kStudyScanCount;
// At most this fraction of a resource is reserved, so that a small pool still serves bulk scans.
inline constexpr double kMaxReserveFraction = 1.0 / 3;

// Between two load reports, heartbeats or rate samples: a small part of the slack, and several flights.
inline constexpr Duration kReportInterval = std::chrono::milliseconds(100);
// The silence or lag that starts a second attempt: one report interval and TCP's least retransmission timeout.
inline constexpr Duration kLagLimit = std::chrono::milliseconds(300);
// The least time between the starts of two pings, which bounds an idle pair's CPU time.
inline constexpr Duration kMinPingInterval = kReportInterval / 4;
// The pings' delay is the higher of its averages over these times. One sees a stall begin, and one spans its gaps.
inline constexpr std::array kDelayAveragingTimes{2 * kReportInterval, kDefaultLatencyTarget / 2};
// On a healthy pair, the delay ratio stays below this multiple of the best pair's, which counts as at least the
// minimum.
inline constexpr double kDelayVariationFactor = 4;
inline constexpr double kMinDelayRatio = 0.03;
// A running scan must tolerate this multiple of the rest, or it gets a hedge (journal/slow-hosts.md).
inline constexpr double kDelayRiskFactor = 10;
// The time constant of a penalty that the pings do not explain. Values from 2 to 60 s gave equal tails.
inline constexpr Duration kPenaltyDecayTime = std::chrono::seconds(10);

// The weights of one sample above and below the estimated rate. The estimate doubles within a few samples, and falls
// over about one scan's latency, so that a short stall does not lower it.
inline constexpr double kRateIncreaseWeight = 0.25;
inline constexpr double kRateDecreaseWeight = 0.05;
// A pair at which no scan waits can do more than it does. This is the gain with which TCP BBR probes.
inline constexpr double kUnsaturatedRateFactor = 1.25;

// A client whose requests wait asks a leader for the cause at this interval, which is ten reports.
inline constexpr Duration kProbeInterval = std::chrono::seconds(1);
// In requests per further pair: fewer than a pair runs at its capacity, so that one client can fill the fleet.
inline constexpr size_t kRequestsPerExtraPair = 2;
// A client with requests replaces its costliest unused pair at this interval, which is 10 times a TLS handshake.
inline constexpr Duration kSubsetRotationInterval = std::chrono::seconds(1);

// New scans pass late requests while those need at most this fraction of a pair's capacity to meet their deadlines.
// The rest covers errors of the capacity's estimate. It exceeds two hospitals' shares, so two floods delay no other.
inline constexpr double kMaxDeadlineDensity = 0.6;
// A hospital is overloaded once its requests have been expiring for this fraction of their deadline without an outage.
inline constexpr double kOverloadDeadlineFraction = 0.25;
// The age from which a late request belongs to the backlog, unless an outage has put it there.
inline constexpr Duration kMinBacklogAge = 5 * kDefaultLatencyTarget;

// Supply.

// The time constant of a version's demand: several scans of a pair at the customer's peak.
inline constexpr Duration kDemandDecayTime = std::chrono::seconds(5);
// The pool holds at least this much consumption, which is about the time that an order takes.
inline constexpr Duration kBufferedTime = std::chrono::seconds(1);
// A refill may take this fraction of the time in which the demand would drain the pool to this fraction of its target.
inline constexpr double kRefillFraction = 0.5;
// Triples may take this fraction of the bundles' memory in addition. Running scans evict them if they need it.
inline constexpr double kTripleMemoryFraction = 0.5;
// Bounds the time that a pair without dealers needs to fill its pool: about 30 s of a link of 1 Gbit/s, and 250
// core-seconds. Both grow with a bundle's traffic.
inline constexpr size_t kMaxPoolTransferBytes = 4'000'000'000;
// A slower refill would gain nothing. A faster one fills a slow network's queues anyway, so it is not paced.
inline constexpr double kMinPacedBytesPerSecond = 25e6;
inline constexpr double kMaxPacedBytesPerSecond = 75e6;

// Derived values.

// The least demand of an active version: a quarter of what one scan adds.
inline constexpr double kIdleScansPerSecond = 0.25 / std::chrono::duration<double>(kDemandDecayTime).count();
// The longest time over which the transfer of a bundle is spread.
inline constexpr Duration kMaxRefillDuration = kDefaultLatencyTarget;
// One offer in this many ignores the requests' age and urgency, so that no flood starves another hospital's backlog.
inline constexpr auto kRoundRobinOfferInterval = static_cast<uint64_t>(1 / kTokenRateFraction);
// A client's subset of the fleet without any request: one study and one faulty pair.
inline constexpr size_t kMinSubsetSize = kStudyScanCount + 1;
// Clients ignore an idle latency or a lag that no scan has confirmed for this long, so that a recovered pair is
// tried again, however slow it was.
inline constexpr Duration kProfileLifetime = 2 * kPenaltyDecayTime;

}  // namespace twinfer::admission
