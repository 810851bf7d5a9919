// A session's first OT job: fresh nonces, then ot/bootstrap.h in both directions. See docs/internals/generation.md.
#pragma once

#include <optional>

#include "ot/bootstrap.h"
#include "pipeline/job.h"

namespace twinfer::supply {

// One server's OT state in a session. Move-only, and wiped at destruction. It lives only in memory.
struct OtBases {
  ot::SenderBase sender;
  ot::ReceiverBase receiver;
};

// The memory that OtBases hold. The bootstrap needs no more.
size_t get_ot_bases_bytes(const ot::Parameters& parameters);

// A job with a check of the partner's behaviour.
class OtJob : public pipeline::Job {
 public:
  // Whether a comparison at this server failed, as opposed to a malformed message or the partner's error. The outcome
  // of a comparison tells the partner one bit about a secret, so a server limits such failures over all sessions.
  virtual bool has_failed_check() const = 0;
};

// Both roles send equal sizes, so a party may play either.
pipeline::JobDescription describe_ot_bootstrap_job(const ot::Parameters& parameters);

class OtBootstrapJob final : public OtJob {
 public:
  // `parameters` outlives the job and its bases. Only the constructor uses `random`.
  OtBootstrapJob(const ot::Parameters& parameters, Party party, RandomSource& random);

  const pipeline::JobDescription& get_description() const override { return description_; }
  Status run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) override;
  bool has_failed_check() const override { return has_failed_check_; }
  // Requires that the job has succeeded.
  OtBases take_bases();

 private:
  Status start_directions(Bytes received_nonce);

  const ot::Parameters& parameters_;
  const Party party_;
  const pipeline::JobDescription description_;
  const Seed sender_seed_;
  const Seed receiver_seed_;
  ot::Nonce nonce_{};
  ot::Point partner_offer_{};
  std::optional<ot::BootstrapSender> sender_;
  std::optional<ot::BootstrapReceiver> receiver_;
  std::atomic<bool> has_failed_check_ = false;
  std::atomic<bool> is_acknowledged_ = false;
};

}  // namespace twinfer::supply
