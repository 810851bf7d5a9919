#include "supply/testing/ot_session.h"

namespace twinfer::supply::testing {

OtSession::OtSession(pipeline::testing::EnginePair& engines, const ot::Parameters& parameters, RandomSource& random)
    : engines_(engines), random_(random), plan_(create_pad_plan(parameters, *engines.get_plan().pair_bundle)) {
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    const size_t index = get_party_index(party);
    streams_[index].emplace(
        OtStreamContext{.loop = engines.get_loop(),
                        .workers = workers_,
                        .random = random,
                        .engine = engines.get_engine(index),
                        .parameters = parameters,
                        .party = party,
                        .on_failure = [this, index](const Error&) { ++counts_[index].failure_count; },
                        .on_failed_check = [this, index] { ++counts_[index].failed_check_count; }});
  }
  TWINFER_CHECK(engines.run_until([this] { return streams_[0]->is_bootstrapped() && streams_[1]->is_bootstrapped(); }));
}

Drafts OtSession::request_pads(protocol::Role leader_role, bool is_preemptible) {
  BundleOrder order{.bundle_id = BundleId::generate(random_), .is_preemptible = is_preemptible};
  Drafts drafts;
  // The follower has the order before the leader announces a part.
  for (const size_t index : {1, 0}) {
    const protocol::Role role = index ^ leader_role;
    if (index == 0 && is_preemptible) {
      order.announce_pad_part = [this, id = order.bundle_id](size_t iteration_count) {
        ++part_count_;
        TWINFER_CHECK(streams_[1]->add_pad_part(id, iteration_count).is_ok());
      };
    }
    drafts[role] = std::make_shared<protocol::BundleDraft>(engines_.get_plan().pair_bundle, role);
    streams_[index]->request_pads(order, plan_, drafts[role], {}, [this, index, request_index = request_count_] {
      ++counts_[index].checked_count;
      if (index == 0) {
        completion_order_.push_back(request_index);
      }
    });
  }
  ++request_count_;
  return drafts;
}

void OtSession::wait_for_pads(size_t max_incomplete_count) {
  TWINFER_CHECK(engines_.run_until([&] {
    return std::min(counts_[0].checked_count, counts_[1].checked_count) + max_incomplete_count >= request_count_;
  }));
}

}  // namespace twinfer::supply::testing
