// Bundles that the two servers generate together, as background jobs of their engines. See
// docs/internals/generation.md.
//
//   Once per session:      OT bootstrap.
//   Once per weight mask:  digests.
//   Per bundle:            pads (after the previous bundle's) and triples (after the digests), then the guard bits.
//                          The triples may be ordered long before the pads. A preemptible order's pads come in parts,
//                          between those of other bundles.
//
// Generation needs no ledger record, because it uses only fresh randomness, and nothing outlives the session.
#pragma once

#include "supply/bundle_source.h"

namespace twinfer::supply {

// The references outlive the source.
struct TwoPartyContext {
  EventLoop& loop;
  Executor& workers;
  RandomSource& random;
  pipeline::Engine& engine;
  pipeline::Options options;
  GenerationParameters parameters;
  size_t common_worker_count = 1;  // Of the server with fewer.
  Party party = Party::kLeader;
  SessionId session_id;
  std::array<std::string, 2> nonces;  // Of the session's handshake, by party.

  // Must end the session, but not destroy the source inside the call.
  Callback<void(const Error&)> on_failure;
  // Called at most once, before `on_failure` or from the destructor, if the partner has failed a check at this server.
  Task on_failed_check;
};

// The open orders of bundles, per role, that keep the workers busy during the flights of one. As many orders of triples
// may be open beside them, for both roles together.
size_t get_max_orders_per_role(size_t common_worker_count);

std::unique_ptr<BundleSource> create_two_party_source(TwoPartyContext context);

}  // namespace twinfer::supply
