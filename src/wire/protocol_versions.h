// The versions of what nodes and clients exchange. See docs/reference/formats.md#protocols.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>

namespace twinfer::wire {

// The framing and the messages in proto/, by the kind of connection.
enum class Protocol : uint8_t {
  kClient,      // From a hospital, vendor or monitor.
  kPeer,        // Between two servers.
  kDealer,      // From a server to a dealer.
  kPairUpdate,  // Between two servers of one operator. See node/pair_update_exchanger.h.
};

// A connection uses the highest version that both sides support, so a release that keeps `minimum` can be installed
// one node at a time.
struct VersionRange {
  int minimum = 0;
  int maximum = 0;
};

struct ProtocolVersions {
  VersionRange client{10, 11};
  VersionRange peer{1, 4};
  VersionRange dealer{1, 2};

  static constexpr VersionRange kPairUpdateRange{1, 1};

  VersionRange get_range(Protocol protocol) const {
    return std::array{client, peer, dealer, kPairUpdateRange}.at(static_cast<size_t>(protocol));
  }
};

// The first versions with ClientRequest.usage_flush_id, and with the messages that copy usage counters.
inline constexpr int kFirstClientVersionWithUsageFlush = 11;
inline constexpr int kFirstPeerVersionWithUsageCopies = 4;

// The first versions with ClientRequest.uploading_attempt_id and PeerMessage.uploading_attempt_id.
inline constexpr int kFirstClientVersionWithUploadProgress = 11;
inline constexpr int kFirstPeerVersionWithUploadProgress = 4;
// The longest time for one input or output share, however steadily its bytes move: 16 MiB at 1.1 Mbit/s.
inline constexpr std::chrono::seconds kMaxTransferDuration{120};

// The first version with PeerMessage.ping.
inline constexpr int kFirstPeerVersionWithPings = 4;
// The first version with PeerBundleOrder.is_preemptible.
inline constexpr int kFirstPeerVersionWithPreemptibleOrders = 4;

// The gates, operations, bundles, frames and generation. A pair's servers and their dealers need the same version, and
// no client sees it. Raise it with each change of the digests in supply/known_answer_test.cc.
inline constexpr uint32_t kEvaluationVersion = 5;

}  // namespace twinfer::wire
