// Bundles from the dealers of the cluster file.
#pragma once

#include "dealer/dealer_client.h"
#include "supply/bundle_source.h"

namespace twinfer::supply {

// `client` outlives the source.
std::unique_ptr<BundleSource> create_dealer_source(dealer::DealerClient& client, SessionId session_id, Party party,
                                                   protocol::WeightUse weight_use);

}  // namespace twinfer::supply
