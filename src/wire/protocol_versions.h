// The versions of what nodes and clients exchange. See docs/formats.md#protocols.
#pragma once

#include <cstdint>

namespace twinfer::wire {

// The framing and the messages in proto/, by the kind of connection.
enum class Protocol : uint8_t {
  kClient,  // From a hospital, vendor or monitor.
  kPeer,    // Between two servers.
  kDealer,  // From a server to a dealer.
};

// A connection uses the highest version that both sides support, so a release that keeps `minimum` can be installed
// one node at a time.
struct VersionRange {
  int minimum = 0;
  int maximum = 0;
};

struct ProtocolVersions {
  VersionRange client{6, 9};
  VersionRange peer{1, 2};
  VersionRange dealer{1, 2};

  const VersionRange& get_range(Protocol protocol) const {
    return protocol == Protocol::kClient ? client : protocol == Protocol::kPeer ? peer : dealer;
  }
};

// The first version of the client protocol with the messages of proto/fleet.proto.
inline constexpr int kFleetMessagesVersion = 7;
// The first version of the client protocol with a gateway's witness.
inline constexpr int kWitnessVersion = 9;
// Per hospital and server.
inline constexpr int kMaxWitnessCount = 256;
// Before this client version, a server takes no header above 8 KiB.
inline constexpr int kLargeRecordVersion = 9;

// The gates, operations, bundles, frames and generation. A pair's servers and their dealers need the same version, and
// no client sees it. Raise it with each change of the digests in supply/known_answer_test.cc.
inline constexpr uint32_t kEvaluationVersion = 4;

}  // namespace twinfer::wire
