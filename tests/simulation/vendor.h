// A vendor that drives the production publisher, and repeats a rollout until it is confirmed.
#pragma once

#include "client/publisher.h"
#include "identity/testing/fake_signature.h"
#include "model/evaluator.h"
#include "simulation/process.h"
#include "simulation/scenario.h"

namespace twinfer::simulation {

struct Version {
  std::array<model::ModelShare, 2> shares;
  model::Evaluator evaluator;

  const model::ModelVersion& get_description() const { return *shares[0].version; }
};

class Vendor {
 public:
  Vendor(Environment& environment, const Scenario& scenario, const config::ServerConfig& server_config);

  // Creates the next version, with other weights, and rolls it out. One that does not fit the servers' memory limit is
  // left to publish_oversized_version().
  void release_version(bool retires_first_version);
  // Publishes and activates the latest version again.
  void repeat_rollout();
  // These two make one attempt. Any failure but a refusal for lack of memory is a violation.
  void publish_oversized_version(Callback<void(bool is_stored)> on_done);
  void publish_other_model(const std::string& name, ModelKind kind, bool must_activate,
                           Callback<void(bool is_stored)> on_done);
  void publish_other_model(const model::CompiledModel& compiled, bool must_activate,
                           Callback<void(bool is_stored)> on_done);
  bool has_oversized_version() const { return oversized_version_ != nullptr; }
  bool has_version() const { return !versions_.empty(); }
  bool is_idle() const { return !is_running_; }

  const Version& get_latest_version() const { return versions_.back(); }
  const Version* find_version(ModelVersionId version_id) const;

 private:
  bool exceeds_memory_limit(const model::CompiledModel& model) const;
  const Version& add_version(std::list<Version>& versions, const model::CompiledModel& compiled);
  void publish_once(const Version& version, Callback<void(bool is_stored)> on_done);
  void publish_version();
  void change_version(model::RecordKind kind, const Version& version, Task on_confirmed);
  void handle_report(const Result<client::ServerReport>& report, Task on_confirmed);
  void finish_rollout();

  Environment& environment_;
  const Scenario& scenario_;
  const config::ServerConfig& server_config_;
  identity::Identity identity_{identity::Role::kVendor, "vendor", "vendor"};
  identity::testing::FakeSigner signer_{identity_};
  identity::testing::FakeSignatureVerifier verifier_;
  Process process_;
  client::Publisher publisher_;
  std::list<Version> versions_;
  std::list<Version> other_versions_;
  const Version* oversized_version_ = nullptr;
  bool retires_first_version_ = false;
  bool is_running_ = false;
  bool must_repeat_ = false;
};

}  // namespace twinfer::simulation
