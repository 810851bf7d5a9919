#include "supply/dealer_source/dealer_source.h"

#include <algorithm>

namespace twinfer::supply {
namespace {

class DealerSource final : public BundleSource {
 public:
  DealerSource(dealer::DealerClient& client, SessionId session_id, Party party, protocol::WeightUse weight_use)
      : client_(client), session_id_(session_id), party_(party), weight_use_(weight_use) {}

  Status check_readiness() const override { return {}; }
  size_t get_memory_bytes() const override { return 0; }
  std::vector<DealerInfo> get_dealers() const override { return client_.get_dealers(); }
  std::string explain_shortage() const override {
    return std::ranges::any_of(get_dealers(), &DealerInfo::is_available) ? "the dealers supply less than the demand"
                                                                         : "no dealer is connected";
  }
  bool can_abort_work() const override { return true; }

  // Each order carries the mask's seed, so a dealer needs no preparation.
  Status prepare_weight_mask(const WeightMask& /*mask*/, Duration /*pacing_duration*/, Task on_prepared) override {
    on_prepared();
    return {};
  }
  void advance_due_time(WeightMaskId /*mask_id*/, TimePoint /*due_time*/) override {}
  void release_weight_mask(WeightMaskId /*mask_id*/) override {}

  Status request_bundle(const WeightMask& mask, const BundleOrder& order,
                        Callback<void(Result<protocol::BundleHalf>)> on_done) override {
    const auto& version = mask.model->served->version;
    // A dealer applies the longer duration of the two requests.
    client_.request_bundle({.dealer_name = order.dealer_name,
                            .session_id = session_id_,
                            .bundle_id = order.bundle_id,
                            .version_id = version->id,
                            .version_description = std::shared_ptr<const std::string>(version, &version->description),
                            .plan = mask.model->served->plan,
                            .weight_mask_id = mask.id,
                            .weight_mask_seed = mask.seed,
                            .weight_mask_use = weight_use_,
                            .pacing_duration = party_ == Party::kLeader ? order.pacing_duration : Duration::zero()},
                           std::move(on_done));
    return {};
  }
  void advance_due_time(const BundleOrder& order, TimePoint due_time) override {
    client_.set_due_time(order.dealer_name, order.bundle_id, due_time);
  }
  TimePoint get_progress_time(const std::string& dealer_name) const override {
    return client_.get_progress_time(dealer_name);
  }
  TimePoint get_revocation_time(const std::string& dealer_name) const override {
    return client_.get_revocation_time(dealer_name);
  }
  void cancel_bundle(BundleId bundle_id) override { client_.cancel_bundle(bundle_id); }

 private:
  dealer::DealerClient& client_;
  SessionId session_id_;
  Party party_;
  protocol::WeightUse weight_use_;
};

}  // namespace

std::unique_ptr<BundleSource> create_dealer_source(dealer::DealerClient& client, SessionId session_id, Party party,
                                                   protocol::WeightUse weight_use) {
  return std::make_unique<DealerSource>(client, session_id, party, weight_use);
}

}  // namespace twinfer::supply
