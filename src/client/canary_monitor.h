// Finds a pair that computes wrong results, by sending ordinary scans of a fixed input and comparing the pairs.
//
// A canary is sent:
// - per 1 / `fraction` scans, to the pair and version with the most scans since their last canary;
// - after kMaxInterval, if there was any scan since the last one;
// - to each connected pair of the model at a version's first use, when the pair joins the pool or returns from an
//   outage, and after a mismatch. These extra canaries draw on a small budget, which each of the others refills by one.
// A pair with a verdict gets no scan, since without a majority any of the pairs that differ may be the wrong one.
// The schedule sees that a scan ended, and never its result. docs/internals/security.md has the rules that this class
// follows.
#pragma once

#include "client/canary_judge.h"
#include "client/client.h"

namespace twinfer::client {

struct PairVerdict {
  CanaryVerdict verdict = CanaryVerdict::kMismatch;
  ModelVersionId version_id;

  bool operator==(const PairVerdict&) const = default;
};

// By a digest of the version id and the canary's input, in hexadecimal.
using CanaryBaselines = std::map<std::string, CanaryBaseline>;

// Used on the client's event loop.
class CanaryMonitor {
 public:
  static constexpr double kDefaultFraction = 0.03;
  // One canary per gateway in this time is 3% of the mean load of 40 hospitals.
  static constexpr Duration kMaxInterval = std::chrono::minutes(10);
  static constexpr size_t kMaxExtraCanaryCount = 2 * PairPool::kMinPairCount;
  // That of a gateway's live scans.
  static constexpr Duration kDeadline = std::chrono::seconds(30);

  // With a `fraction` of 0 it sends nothing, and only applies add_verdict(). `on_verdict` runs for each verdict of this
  // monitor's own. The references outlive the monitor.
  CanaryMonitor(EventLoop& loop, Client& client, double fraction, Callback<void(PairId)> on_verdict);
  ~CanaryMonitor() {
    client_.set_scan_listener(nullptr);
    client_.set_submission_listener(nullptr);
  }

  // Returns false, and has no effect, if the pair already has this verdict or is dropped.
  bool add_verdict(PairId pair_id, const PairVerdict& verdict);
  // For a gateway that may have lost verdicts: a pair gets no patient's scan until one of its canaries has been judged,
  // or until mark_checked(). With `needs_comparison`, that canary must agree with another pair or a baseline, unless
  // all other pairs are drained or the pair is in `compared_pair_ids`.
  void require_first_checks(bool needs_comparison = true, std::set<PairId> compared_pair_ids = {});
  void mark_checked(PairId pair_id);
  // Fails while the pair gets no scan because its canary's result has nothing to be compared with.
  Status check_comparison(PairId pair_id) const;
  const std::optional<std::set<PairId>>& get_checked_pairs() const { return checked_pair_ids_; }
  // The only way in which a verdict ends. It must follow from a person's decision.
  void readmit_pair(PairId pair_id);
  const std::map<PairId, PairVerdict>& get_verdicts() const { return verdicts_; }
  uint64_t get_sent_count() const { return sent_count_; }
  // The baselines of an earlier process. Each applies from its version's first scan on.
  void restore_baselines(CanaryBaselines baselines) { restored_baselines_ = std::move(baselines); }
  CanaryBaselines list_baselines() const;

 private:
  struct PairState {
    size_t unchecked_scan_count = 0;
    bool needs_check = true;
    bool has_open_canary = false;
    bool has_result = false;  // Of its last canary.
    bool awaits_comparison = false;
    bool is_denied = false;     // Its first canary was, and no scan has been submitted since.
    TimePoint next_check_time;  // After a canary without a result.
  };
  struct VersionState {
    std::shared_ptr<const model::ModelVersion> version;
    TimePoint last_scan_time;
    std::map<PairId, PairState> pairs;
    CanaryJudge judge;
    bool has_restored_baseline = false;
    std::string baseline_key;  // Empty before the first canary.
  };

  VersionState& use_version(const std::shared_ptr<const model::ModelVersion>& version);
  void record_scan(const std::shared_ptr<const model::ModelVersion>& version, PairId pair_id);
  void run_periodic_checks();
  void send_regular_canary();
  void send_extra_canaries(VersionState& state);
  void send_canary(VersionState& state, PairId pair_id);
  void handle_response(PairId pair_id, const Response& response);
  void update_checked_pairs(VersionState& state);
  void update_exclusions();

  EventLoop& loop_;
  Client& client_;
  const double fraction_;
  Callback<void(PairId)> on_verdict_;
  std::map<ModelVersionId, VersionState> versions_;
  CanaryBaselines restored_baselines_;  // Of the versions that have had no canary yet.
  std::map<PairId, PairVerdict> verdicts_;
  std::optional<std::set<PairId>> checked_pair_ids_;  // After require_first_checks().
  bool needs_comparison_ = false;
  std::set<PairId> compared_pair_ids_;
  double due_canary_count_ = 0;
  size_t extra_canary_budget_ = 0;
  TimePoint last_canary_time_;
  uint64_t sent_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace twinfer::client
