// One submission of a scan to one pair: fresh input shares out, two output shares back.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "client/pair_channel.h"
#include "client/transfer_budget.h"
#include "model/canary.h"
#include "model/evaluator.h"
#include "model/version.h"

namespace twinfer::client {

struct AttemptResult {
  BundleId bundle_id;
  std::vector<int64_t> logits_fixed_point;  // Empty with `is_out_of_range`.
  bool is_out_of_range = false;             // See model::Evaluation.
  std::optional<model::Digest> digest;      // See model::compute_result_digest(). A gateway's answer has none.
  std::optional<model::Digest> commitment;  // Of `digest`, with the servers' keys. Likewise.
};

// Whether `result` has the logits and the bit of `expected`.
bool matches_evaluation(const AttemptResult& result, const model::Evaluation& expected);

struct OutputShares {
  BundleId bundle_id;
  std::array<RingArray, 2> shares;  // By party.
  std::array<uint64_t, 2> out_of_range_sums{};
  std::array<std::string, 2> canary_keys;
};

// Adds the shares, and keeps only one bit of the two out-of-range sums.
// No retry, choice of pair or further request may depend on the result (docs/internals/security.md).
AttemptResult reconstruct_result(const model::ModelVersion& version, const OutputShares& output);

// Of one attempt: the input share, and both output shares.
size_t get_upload_bytes(const model::ModelVersion& version);
size_t get_download_bytes(const model::ModelVersion& version);

class Attempt {
 public:
  // Splits `input` and sends the shares. `channel`, `budget` and `version` outlive the attempt.
  Attempt(PairChannel& channel, TransferBudget& budget, RandomSource& random, const model::ModelVersion& version,
          std::span<const uint32_t> input, const admission::AttemptClass& attempt_class, bool is_urgent);
  // Cancels the attempt at the servers, unless it has a result.
  ~Attempt();
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;

  AttemptId get_id() const { return id_; }
  PairChannel& get_channel() const { return channel_; }
  bool is_accepted() const { return is_accepted_; }
  void mark_accepted();
  // The time since the attempt's start in which its pair's shares have moved. It counts toward no timeout.
  Duration get_transfer_duration() const { return channel_.get_transfer_duration() - initial_transfer_duration_; }
  // Frees the shares if they are still unmatched. An accepted attempt runs on, and may return its result.
  void cancel_attempt();

  // Fails unless the shares' sizes, versions and bundle ids match. kUnavailable if a share differs from its checksum.
  Status add_output_share(Party party, const wire::OutputShare& header, Bytes payload);
  bool has_output_share(Party party) const { return has_output_share_[get_party_index(party)]; }
  bool has_output() const { return has_output_share_[0] && has_output_share_[1]; }
  // Requires has_output(), and that add_output_share() has not failed.
  OutputShares take_output() { return std::move(output_); }

 private:
  void finish_upload(bool is_accepted);

  PairChannel& channel_;
  TransferBudget& budget_;
  const model::ModelVersion& version_;
  const AttemptId id_;
  const Duration initial_transfer_duration_ = channel_.get_transfer_duration();
  std::optional<UploadWindow::Upload> upload_;  // Until the acceptance.
  bool is_accepted_ = false;
  bool is_cancelled_ = false;
  std::array<bool, 2> has_output_share_{};
  std::array<std::optional<uint64_t>, 2> output_checksums_;
  OutputShares output_;
};

}  // namespace twinfer::client
