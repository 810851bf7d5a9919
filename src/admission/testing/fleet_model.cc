#include "admission/testing/fleet_model.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <atomic>
#include <cmath>
#include <deque>
#include <random>
#include <thread>

#include "admission/load_tracker.h"
#include "admission/router.h"
#include "base/check.h"
#include "base/testing/seeded_random.h"

namespace twinfer::admission::testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 25ms;
constexpr size_t kHospitalCount = 40;
constexpr size_t kFlightCount = 81;
constexpr Duration kSessionTimeout = 5s;
constexpr Duration kConnectTime = 125ms;
constexpr size_t kInactiveSlotCount = 2;
// The part of a scan's latency that scales with a server's CPU time.
constexpr double kCpuLatencyFraction = 0.2;
constexpr size_t kThreadCount = 4;

ModelVersionId get_version_id(size_t index) {
  ModelVersionId id;
  id.bytes[0] = static_cast<uint8_t>(index);
  return id;
}

// The early layers have most of the bytes.
double get_byte_fraction(double position) { return 1 - (1 - position) * (1 - position); }

struct Attempt {
  size_t hospital_index = 0;
  RequestKey key = 0;
  size_t version_index = 0;
  AttemptClass attempt_class;
  double position = 0;  // From 0 to 1 along the idle profile.
  FlightChain flights;
};

struct Pair {
  PairId id = 0;
  double idle_latency_s = 0;
  double noise_fraction = 0;
  LoadTracker tracker{kDefaultLatencyTarget, 0};
  OfferAllocator allocator;
  std::array<SlowHost, 2> hosts;
  FlightChain pings;
  bool is_report_due = false;
  std::deque<Attempt> arrivals;
  std::map<ScanKey, Attempt> scans;
  std::array<double, 2> bundle_counts{};
  TimePoint ready_time;
  TimePoint resume_time;
  TimePoint last_scan_time;
  std::optional<TimePoint> session_end_time;
  bool keeps_pool = false;
  std::map<FaultKind, Fault> slowdowns;
  // What the clients have last received.
  TimePoint report_time;
  std::array<PairLoad, 2> loads;
  std::array<Offers, 2> offers;
  std::set<RequestKey> lagging_keys;
  std::map<RequestKey, Duration> remaining_times;
};

class FleetModel {
 public:
  FleetModel(const FleetScenario& scenario, uint64_t seed)
      : scenario_(scenario), generator_(seed), random_(seed), pairs_(scenario.pair_count), faults_(scenario.faults) {
    for (PairId id = 0; id < pairs_.size(); ++id) {
      pairs_[id].id = id;
      pairs_[id].bundle_counts = {static_cast<double>(scenario.mode.slot_count), kInactiveSlotCount};
      pairs_[id].tracker = create_tracker();
      for (size_t party_index = scenario.slowness.affects_leader ? 0 : 1; party_index < 2; ++party_index) {
        pairs_[id].hosts[party_index] = {scenario.slowness, scenario.duration_s,
                                         (seed * pairs_.size() + id) * 2 + party_index};
      }
      pairs_[id].idle_latency_s = scenario.mode.idle_latency_s * (1 + kCpuLatencyFraction * draw_fraction() / 2) +
                                  kFlightCount * (scenario.round_trip_s - 0.030) / 2;
    }
    std::vector<double> weights;
    for (size_t index = 0; index <= kHospitalCount; ++index) {
      gateways_.emplace_back(*this, index);
      weights.push_back(index < kHospitalCount ? 1 / static_cast<double>(index + 1) : 0);
    }
    zipf_ = {weights.begin(), weights.end()};
    draw_faults();
  }

  FleetOutcome run_scenario() {
    const TimePoint end_time = get_time(scenario_.duration_s);
    for (size_t step = 0; now_ < end_time || open_count_ > 0; ++step, now_ += kStep) {
      start_faults();
      for (const auto& deliver : std::exchange(replies_, {})) {
        deliver();
      }
      for (Pair& pair : pairs_) {
        pair.is_report_due |= (step + pair.id) % (kReportInterval / kStep) == 0;
        advance_pair(pair);
      }
      if (now_ < end_time) {
        submit_studies();
      }
      for (Gateway& gateway : gateways_) {
        gateway.run_step();
      }
    }
    outcome_.results_per_s /= scenario_.duration_s - scenario_.measure_start_s;
    outcome_.attempts_per_result = static_cast<double>(attempt_count_) / static_cast<double>(result_count_);
    outcome_.unused_pair_count =
        std::ranges::count_if(pairs_, [&](const Pair& pair) { return pair.last_scan_time < end_time - 60s; });
    return outcome_;
  }

 private:
  struct Request {
    TimePoint submission_time;
    size_t version_index = 0;
    size_t open_attempt_count = 0;
  };

  // client::Client and client::PairPool without their messages.
  struct Gateway final : Router::Fleet {
    Gateway(FleetModel& fleet_model, size_t hospital_index)
        : model(fleet_model), index(hospital_index), name(std::to_string(index)), router(*this, model.random_) {}

    PairState get_state(const Pair& pair, size_t version_index) const {
      PairState state{pair.id, pair.report_time, pair.loads[version_index]};
      state.load->token_count = pair.tracker.count_tokens(name, pair.report_time);
      state.load->offer_count = pair.offers[version_index].get_count(index);
      state.load->must_yield = pair.offers[version_index].yield_decision.must_yield(name);
      state.load->is_overloaded = pair.offers[version_index].yield_decision.is_overloaded(name);
      return state;
    }
    std::vector<PairState> list_pairs(ModelVersionId version_id) const override {
      std::vector<PairState> states;
      for (const auto& [pair_id, connect_time] : subset) {
        if (model.now_ >= connect_time && model.is_usable(model.pairs_[pair_id])) {
          states.push_back(get_state(model.pairs_[pair_id], version_id.bytes[0]));
        }
      }
      return states;
    }
    bool is_eligible(RequestKey /*key*/, PairId /*pair_id*/) const override { return true; }
    AttemptHealth get_health(RequestKey key, PairId pair_id) const override {
      const Pair& pair = model.pairs_[pair_id];
      if (!model.is_usable(pair)) {
        return AttemptHealth::kStalled;
      }
      return pair.lagging_keys.contains(key) ? AttemptHealth::kLagging : AttemptHealth::kNormal;
    }
    std::optional<Duration> find_remaining_time(RequestKey key, PairId pair_id) const override {
      const auto entry = model.pairs_[pair_id].remaining_times.find(key);
      return entry == model.pairs_[pair_id].remaining_times.end() ? std::nullopt : std::optional(entry->second);
    }
    void start_attempt(RequestKey key, PairId pair_id, const AttemptClass& attempt_class) override {
      Request& request = requests.at(key);
      ++request.open_attempt_count;
      ++model.attempt_count_;
      used_ids.insert(pair_id);
      model.pairs_[pair_id].arrivals.push_back({index, key, request.version_index, attempt_class});
    }

    void update_subset() {
      const size_t unusable_count =
          std::ranges::count_if(subset, [&](const auto& entry) { return !model.is_usable(model.pairs_[entry.first]); });
      const size_t size = std::min(model.pairs_.size(), get_subset_size(requests.size()) + unusable_count);
      const bool has_slow_pair = std::ranges::any_of(
          subset, [&](const auto& entry) { return model.pairs_[entry.first].loads[0].penalty > kLagLimit; });
      if (requests.empty() && subset.size() <= size && !has_slow_pair) {
        rotation_time = model.now_ + kSubsetRotationInterval;
      }
      if (model.now_ >= rotation_time && size < model.pairs_.size()) {
        rotation_time = model.now_ + kSubsetRotationInterval;
        const std::vector<PairState> states = list_pairs(get_version_id(model.get_active_version()));
        if (const auto costliest = find_costliest_pair(
                states, [&](size_t i) { return !used_ids.contains(states[i].id); }, model.random_)) {
          subset.erase(states[*costliest].id);
        }
      }
      while (subset.size() < size) {
        subset.try_emplace(model.random_.generate_uint64() % model.pairs_.size(), model.now_ + kConnectTime);
      }
    }
    void send_demands() {
      if (requests.empty() && demand_pair_ids.empty()) {
        return;
      }
      for (const auto& [pair_id, connect_time] : subset) {
        Pair& pair = model.pairs_[pair_id];
        if (model.now_ < connect_time || !model.is_usable(pair)) {
          continue;
        }
        if (Demands demands = router.find_demands(pair_id, model.now_); !demands.empty()) {
          demand_pair_ids.insert(pair_id);
          pair.allocator.set_demands(index, name, std::move(demands), model.now_);
        } else if (demand_pair_ids.erase(pair_id) > 0) {
          pair.allocator.set_demands(index, name, {}, model.now_);
        }
      }
    }
    void run_step() {
      for (auto next = requests.begin(); next != requests.end() && model.is_expired(next->second);) {
        if (const auto& [key, request] = *next++; request.open_attempt_count == 0) {
          model.finish_request(*this, key, /*has_result=*/false);
        }
      }
      if (!requests.empty() || model.now_.time_since_epoch() % kSubsetRotationInterval == 0s) {
        update_subset();
        router.route_requests(model.now_);
      }
      send_demands();
    }

    FleetModel& model;
    size_t index;
    std::string name;
    Router router;
    std::map<RequestKey, Request> requests;
    std::map<PairId, TimePoint> subset;  // With the time at which the connections are open.
    std::set<PairId> demand_pair_ids;
    std::multiset<PairId> used_ids;
    TimePoint rotation_time;
  };

  enum class Reply { kAccepted, kRefused, kFailed, kResult };

  static TimePoint get_time(double seconds) { return TimePoint(from_seconds(seconds)); }
  LoadTracker create_tracker() const { return {kDefaultLatencyTarget, scenario_.link_mbit_s * 1e6 / 8}; }
  double draw_fraction() { return std::generate_canonical<double, 53>(generator_); }
  bool is_expired(const Request& request) const {
    return now_ - request.submission_time >= from_seconds(scenario_.deadline_s);
  }
  bool is_usable(const Pair& pair) const {
    return pair.report_time > pair.ready_time && now_ - pair.report_time <= kLagLimit;
  }
  // At some time during the last step.
  bool is_leader_running(const Pair& pair) const {
    return !scenario_.slowness.stops_event_loop || pair.hosts[0].get_resume_time(now_ - kStep) <= now_;
  }
  size_t get_active_version() const {
    return scenario_.has_rollback &&
           static_cast<int>(3 * to_seconds(now_.time_since_epoch()) / scenario_.duration_s) == 1;
  }
  size_t get_slot_count(size_t version_index) const {
    return version_index == get_active_version() ? scenario_.mode.slot_count : kInactiveSlotCount;
  }
  ScanCost get_cost(size_t version_index) const {
    return {get_version_id(version_index), scenario_.mode.online_bytes, scenario_.mode.bundle_bytes};
  }

  void draw_faults() {
    const double interval_s = scenario_.fault_interval_s;
    for (size_t index = 1; interval_s > 0 && static_cast<double>(index) * interval_s < scenario_.duration_s; ++index) {
      Fault fault{.kind = static_cast<FaultKind>(index % 5),
                  .start_s = static_cast<double>(index) * interval_s,
                  .factor = 2 * std::pow(10, draw_fraction()),
                  .pair_index = generator_() % pairs_.size()};
      fault.duration_s = fault.kind == FaultKind::kKill    ? 1
                         : fault.kind == FaultKind::kPause ? 1 + 6 * draw_fraction()
                                                           : 20;
      faults_.push_back(fault);
    }
    std::ranges::stable_sort(faults_, std::greater(), &Fault::start_s);
  }

  void start_faults() {
    for (; !faults_.empty() && now_ >= get_time(faults_.back().start_s); faults_.pop_back()) {
      const Fault& fault = faults_.back();
      const Duration duration = from_seconds(fault.duration_s);
      for (Pair& pair : pairs_) {
        if (fault.pair_index.value_or(pair.id) != pair.id) {
          continue;
        }
        if (fault.kind > FaultKind::kPowerLoss) {
          pair.slowdowns[fault.kind] = fault;
          continue;
        }
        pair.resume_time = now_ + duration;
        pair.keeps_pool = fault.keeps_pool;
        if (fault.kind == FaultKind::kKill || duration >= kSessionTimeout) {
          pair.session_end_time = now_ + (fault.kind == FaultKind::kKill ? 0s : kSessionTimeout);
        }
      }
    }
  }

  void submit_studies() {
    const bool is_flooding = now_ >= get_time(scenario_.measure_start_s) && now_ < get_time(scenario_.flood_end_s);
    const double rate = scenario_.scans_per_s + (is_flooding ? scenario_.flood_scans_per_s : 0);
    const double mean_study_size = static_cast<double>(1 + scenario_.max_study_scan_count) / 2;
    for (int count = std::poisson_distribution(rate / mean_study_size * to_seconds(kStep))(generator_); count > 0;
         --count) {
      Gateway& gateway = gateways_[draw_fraction() * rate < scenario_.scans_per_s ? zipf_(generator_) : kHospitalCount];
      for (size_t scan_count = 1 + generator_() % scenario_.max_study_scan_count; scan_count > 0; --scan_count) {
        gateway.requests[next_key_] = {.submission_time = now_, .version_index = get_active_version()};
        gateway.router.add_request(next_key_++, get_version_id(get_active_version()), Priority::kLive, now_,
                                   now_ + from_seconds(scenario_.deadline_s));
        open_count_ += gateway.index < kHospitalCount ? 1 : 0;
      }
    }
  }

  void finish_request(Gateway& gateway, RequestKey key, bool has_result) {
    const TimePoint submission_time = gateway.requests.extract(key).mapped().submission_time;
    gateway.router.remove_request(key);
    const TimePoint start_time = get_time(scenario_.measure_start_s);
    result_count_ += has_result ? 1 : 0;
    outcome_.results_per_s += has_result && now_ >= start_time && now_ < get_time(scenario_.duration_s) ? 1 : 0;
    if (gateway.index == kHospitalCount) {
      return;
    }
    --open_count_;
    if (has_result && submission_time >= start_time) {
      outcome_.latencies_s.push_back(to_seconds(now_ - submission_time));
    } else if (has_result) {
      outcome_.drain_end_s = to_seconds(now_.time_since_epoch());
    } else if (outcome_.refused_count++ == 0) {
      for (const Pair& pair : pairs_) {
        outcome_.pool_fraction_at_refusal +=
            std::floor(pair.bundle_counts[0]) / static_cast<double>(scenario_.mode.slot_count * pairs_.size());
      }
    }
  }

  void send_reply(const Pair& pair, const Attempt& attempt, Reply reply) {
    replies_.emplace_back(
        [this, pair_id = pair.id, &gateway = gateways_[attempt.hospital_index], key = attempt.key, reply] {
          if (reply != Reply::kAccepted) {
            gateway.used_ids.erase(gateway.used_ids.find(pair_id));
          }
          if (!gateway.requests.contains(key)) {
            return;
          }
          if (reply == Reply::kAccepted) {
            gateway.router.record_acceptance(key, pair_id, now_);
          } else if (reply == Reply::kResult) {
            finish_request(gateway, key, /*has_result=*/true);
          } else {
            --gateway.requests.at(key).open_attempt_count;
            gateway.router.end_attempt(key, pair_id, reply == Reply::kRefused, now_);
          }
        });
  }

  PairLoad get_load(const Pair& pair, size_t version_index) const {
    PairLoad load = pair.tracker.get_load(get_cost(version_index), now_);
    constexpr ResourceLevel kUnlimited{1000, 1000};
    const ResourceLevel bundles{static_cast<size_t>(pair.bundle_counts[version_index]), get_slot_count(version_index)};
    load.set_resources({bundles, kUnlimited, kUnlimited});
    load.set_pool_deficit(bundles);
    return load;
  }

  void advance_pair(Pair& pair) {
    if (pair.session_end_time && now_ >= *pair.session_end_time) {
      for (const auto& [scan_key, attempt] : std::exchange(pair.scans, {})) {
        send_reply(pair, attempt, Reply::kFailed);
      }
      pair.tracker = create_tracker();
      pair.bundle_counts = pair.keeps_pool ? pair.bundle_counts : std::array<double, 2>{};
      pair.ready_time = pair.resume_time + from_seconds(scenario_.mode.session_setup_s * (1 + draw_fraction()));
      pair.session_end_time.reset();
    }
    if (now_ < pair.ready_time) {
      for (const Attempt& attempt : std::exchange(pair.arrivals, {})) {
        send_reply(pair, attempt, Reply::kRefused);
      }
    }
    if (now_ < std::max(pair.ready_time, pair.resume_time)) {
      pair.pings.delay_until(now_);
      pair.is_report_due = false;
      return;
    }
    advance_scans(pair);
    if (!is_leader_running(pair)) {
      return;
    }
    admit_attempts(pair);
    if (std::exchange(pair.is_report_due, false)) {
      pair.report_time = now_;
      pair.noise_fraction = -scenario_.noise_fraction * std::log(1 - random_.generate_fraction());
      for (size_t index = 0; index < (scenario_.has_rollback ? 2 : 1); ++index) {
        pair.loads[index] = get_load(pair, index);
        pair.offers[index] = pair.allocator.allocate_offers(get_version_id(index), pair.loads[index], now_);
      }
      pair.lagging_keys.clear();
      pair.remaining_times.clear();
      for (const auto& [scan_key, attempt] : pair.scans) {
        pair.remaining_times[attempt.key] = pair.tracker.get_remaining_time(scan_key, now_);
        if (pair.tracker.is_lagging(scan_key)) {
          pair.lagging_keys.insert(attempt.key);
        }
      }
    }
  }

  void advance_scans(Pair& pair) {
    const auto get_factor = [&](FaultKind kind) {
      const auto fault = pair.slowdowns.find(kind);
      return fault != pair.slowdowns.end() && now_ < get_time(fault->second.start_s + fault->second.duration_s)
                 ? fault->second.factor
                 : 1;
    };
    const double step_s = to_seconds(kStep);
    const double latency_s =
        pair.idle_latency_s * (1 + pair.noise_fraction + kCpuLatencyFraction * (get_factor(FaultKind::kSlowCpu) - 1)) +
        kFlightCount * scenario_.round_trip_s * (get_factor(FaultKind::kLongRoundTrip) - 1) / 2;
    const Duration flight_duration =
        from_seconds(scenario_.round_trip_s / 2 * (get_factor(FaultKind::kLongRoundTrip) + pair.noise_fraction));
    pair.pings.advance_to(now_, std::max(flight_duration, kMinPingInterval / 2), pair.hosts,
                          [&](TimePoint time) { pair.tracker.record_ping(time); });
    double free_bytes = scenario_.link_mbit_s * 1e6 / 8 * step_s / get_factor(FaultKind::kSlowLink);
    for (auto next = pair.scans.begin(); next != pair.scans.end();) {
      auto& [scan_key, attempt] = *next++;
      const double sent_fraction = get_byte_fraction(attempt.position);
      const double max_fraction = std::min(sent_fraction + free_bytes / scenario_.mode.online_bytes, 1.0);
      const double progress_s = step_s - to_seconds(attempt.flights.advance_to(now_, flight_duration, pair.hosts));
      attempt.position = std::min(attempt.position + progress_s / latency_s, 1 - std::sqrt(1 - max_fraction));
      free_bytes = std::max(
          free_bytes - (get_byte_fraction(attempt.position) - sent_fraction) * scenario_.mode.online_bytes, 0.0);
      if (attempt.position >= 1) {
        send_reply(pair, attempt, Reply::kResult);
        pair.tracker.finish_scan(scan_key, now_);
        pair.scans.erase(ScanKey{scan_key});
      }
    }
    const auto get_progress = [&](ScanKey key) {
      const double position = pair.scans.at(key).position;
      return ScanProgress{position, get_byte_fraction(position)};
    };
    if (is_leader_running(pair)) {
      pair.tracker.update_scans(get_progress, now_);
    }

    double new_count = std::min(scenario_.mode.max_bundles_per_s * step_s / get_factor(FaultKind::kSlowCpu),
                                scenario_.mode.bundle_bytes > 0 ? free_bytes / scenario_.mode.bundle_bytes : 1) /
                       get_factor(FaultKind::kSupplyStop);
    for (const size_t index : {get_active_version(), 1 - get_active_version()}) {
      const double count =
          std::clamp(static_cast<double>(get_slot_count(index)) - pair.bundle_counts[index], 0.0, new_count);
      pair.bundle_counts[index] += count;
      new_count -= count;
    }
  }

  void admit_attempts(Pair& pair) {
    for (; !pair.arrivals.empty(); pair.arrivals.pop_front()) {
      // The gateways run in a fixed order, which must not decide who is first.
      std::swap(pair.arrivals.front(), pair.arrivals[random_.generate_uint64() % pair.arrivals.size()]);
      const Attempt& attempt = pair.arrivals.front();
      const std::string& name = gateways_[attempt.hospital_index].name;
      PairLoad load = get_load(pair, attempt.version_index);
      load.token_count = pair.tracker.count_tokens(name, now_);
      const Decision decision = decide_admission(load, attempt.attempt_class);
      send_reply(pair, attempt, is_admitted(decision) ? Reply::kAccepted : Reply::kRefused);
      pair.tracker.record_decision(name, attempt.attempt_class, decision, get_cost(attempt.version_index), now_);
      if (is_admitted(decision)) {
        pair.allocator.record_admission(get_version_id(attempt.version_index), name, now_);
        --pair.bundle_counts[attempt.version_index];
        pair.last_scan_time = now_;
        pair.tracker.start_scan(next_key_, get_cost(attempt.version_index), now_);
        pair.scans.emplace(next_key_++, attempt).first->second.flights.delay_until(now_);
      }
    }
  }

  const FleetScenario& scenario_;
  std::mt19937_64 generator_;  // Of the machines, the faults and the arrivals.
  twinfer::testing::SeededRandom random_;
  std::discrete_distribution<size_t> zipf_;
  std::vector<Pair> pairs_;
  std::deque<Gateway> gateways_;
  std::vector<Fault> faults_;  // The next one is last.
  std::vector<std::function<void()>> replies_;
  TimePoint now_;
  uint64_t next_key_ = 0;
  size_t open_count_ = 0;
  size_t attempt_count_ = 0;
  size_t result_count_ = 0;
  FleetOutcome outcome_;
};

}  // namespace

double FleetOutcome::get_quantile(double fraction) const {
  TWINFER_CHECK(!latencies_s.empty());
  return latencies_s[static_cast<size_t>(std::ceil(fraction * static_cast<double>(latencies_s.size()))) - 1];
}

FleetOutcome simulate_fleet(const FleetScenario& scenario, size_t seed_count) {
  std::vector<FleetOutcome> outcomes(seed_count);
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads;
  while (threads.size() < kThreadCount) {
    threads.emplace_back([&] {
      for (size_t index = next_index++; index < seed_count; index = next_index++) {
        outcomes[index] = FleetModel(scenario, index + 1 + 1000 * GTEST_FLAG_GET(random_seed)).run_scenario();
      }
    });
  }
  threads.clear();

  FleetOutcome total;
  for (const FleetOutcome& outcome : outcomes) {
    total.latencies_s.insert(total.latencies_s.end(), outcome.latencies_s.begin(), outcome.latencies_s.end());
    total.refused_count += outcome.refused_count;
    total.results_per_s += outcome.results_per_s / static_cast<double>(seed_count);
    total.attempts_per_result += outcome.attempts_per_result / static_cast<double>(seed_count);
    total.drain_end_s = std::max(total.drain_end_s, outcome.drain_end_s);
    total.pool_fraction_at_refusal = std::max(total.pool_fraction_at_refusal, outcome.pool_fraction_at_refusal);
    total.unused_pair_count = std::max(total.unused_pair_count, outcome.unused_pair_count);
  }
  std::ranges::sort(total.latencies_s);
  fmt::print(
      "{} pairs, {:.1f} scans/s: p50 {:.2f}, p99 {:.2f}, p99.9 {:.2f}, slowest {:.2f} s; {} refused; {:.1f} results/s, "
      "{:.2f} attempts each\n",
      scenario.pair_count, scenario.scans_per_s, total.get_quantile(0.5), total.get_quantile(0.99),
      total.get_quantile(0.999), total.get_quantile(1), total.refused_count, total.results_per_s,
      total.attempts_per_result);
  return total;
}

}  // namespace twinfer::admission::testing
