#include "server/session/dealer_selector.h"

#include <algorithm>
#include <tuple>

namespace twinfer::server {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxWindowSize = 16;
constexpr Duration kTargetLatency = 1s;
constexpr Duration kMinDealerBackoff = 100ms;
constexpr Duration kMaxDealerBackoff = 2s;

}  // namespace

const supply::DealerInfo* DealerSelector::select_dealer(const std::vector<supply::DealerInfo>& dealers,
                                                        Party role_1_party, bool is_paced) {
  const supply::DealerInfo* best_dealer = nullptr;
  std::tuple<Duration, size_t, TimePoint> best_rank;
  for (const supply::DealerInfo& dealer : dealers) {
    const State& state = states_[dealer.name];
    if (dealer.role_1_party != role_1_party || !dealer.is_available || state.outstanding_count >= state.window_size ||
        loop_.get_time() < state.retry_time) {
      continue;
    }
    const Duration delay = state.mean_latency * static_cast<int64_t>(state.outstanding_count + 1);
    const std::tuple rank(is_paced ? Duration::zero() : delay, state.outstanding_count, state.last_order_time);
    if (best_dealer == nullptr || rank < best_rank) {
      best_dealer = &dealer;
      best_rank = rank;
    }
  }
  return best_dealer;
}

Duration DealerSelector::record_order(const std::string& name) {
  State& state = states_[name];
  ++state.outstanding_count;
  state.last_order_time = loop_.get_time();
  return std::clamp(4 * state.mean_latency, min_timeout_, 24 * min_timeout_);
}

void DealerSelector::record_delivery(const std::string& name, TimePoint order_time, TimePoint due_time) {
  State& state = states_[name];
  --state.outstanding_count;
  // A paced delivery only bounds the latency that the dealer would have had at full speed.
  const TimePoint now = loop_.get_time();
  const Duration latency = std::clamp(state.mean_latency, now - due_time, now - order_time);
  state.mean_latency += (latency - state.mean_latency) / 4;
  state.backoff = {};
  // Two orders keep a slow dealer busy during the round trip between them.
  state.window_size =
      std::clamp<size_t>(latency < kTargetLatency ? state.window_size + 1 : state.window_size - 1, 2, kMaxWindowSize);
}

void DealerSelector::record_failure(const std::string& name, Duration latency) {
  State& state = states_[name];
  --state.outstanding_count;
  state.mean_latency += std::max(latency - state.mean_latency, Duration::zero()) / 4;
  state.window_size = 1;
  if (loop_.get_time() >= state.retry_time) {
    state.backoff = std::clamp(2 * state.backoff, kMinDealerBackoff, kMaxDealerBackoff);
    state.retry_time = loop_.get_time() + state.backoff;
  }
}

void DealerSelector::record_cancellation(const std::string& name) { --states_[name].outstanding_count; }

}  // namespace twinfer::server
