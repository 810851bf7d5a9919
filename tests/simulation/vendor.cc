#include "simulation/vendor.h"

#include <spdlog/spdlog.h>

#include <regex>

#include "model/testing/test_models.h"
#include "model/testing/wide_models.h"
#include "model/weight_norms.h"
#include "server/model_admission.h"
#include "server/testing/pair_harness.h"

namespace twinfer::simulation {
namespace {

constexpr Duration kRetryDelay = std::chrono::milliseconds(700);

model::CompiledModel build_network(ModelKind kind, uint64_t seed) {
  if (kind == ModelKind::kScaledResNet) {
    return model::testing::build_residual_model(seed, 80, 8, {1, 1, 2, 1, 2, 1, 2, 1});
  }
  if (kind == ModelKind::kLargeResidual) {
    return model::testing::build_residual_model(seed, 64, 16);
  }
  if (kind == ModelKind::kProducts) {
    return model::testing::build_narrow_or_wide_product_model(seed, 8);
  }
  if (kind == ModelKind::kResidual) {
    return model::testing::build_residual_model(seed, 12, 2);
  }
  return kind == ModelKind::kTiny ? model::testing::build_tiny_model(seed) : model::testing::build_random_model(seed);
}

// Half of the random models have no declared norms, like those of earlier releases.
model::CompiledModel build_model(ModelKind kind, uint64_t seed) {
  model::CompiledModel model = build_network(kind, seed);
  if (kind != ModelKind::kRandom || seed % 2 == 0) {
    model::declare_weight_norms(model.manifest.program, model.parameters);
  }
  return model;
}

}  // namespace

Vendor::Vendor(Environment& environment, const Scenario& scenario, const config::ServerConfig& server_config)
    : environment_(environment),
      scenario_(scenario),
      server_config_(server_config),
      process_(environment, identity_),
      publisher_(process_.loop, process_.network, server_config.node.cluster.pairs, identity_.organisation, signer_,
                 verifier_) {}

// Servers must refuse a version that does not fit beside the first one.
bool Vendor::exceeds_memory_limit(const model::CompiledModel& model) const {
  const pipeline::Options options = server::get_pipeline_options(server_config_);
  const supply::GenerationParameters parameters = server::testing::get_test_generation_parameters();
  model_store::StoredModels models;
  const std::array<model::ModelShare, 2> shares = *model::share_model(model, Seed{});
  std::vector stored_shares{&shares.front()};
  if (has_version()) {
    stored_shares.insert(stored_shares.begin(), &versions_.front().shares.front());
  }
  for (const model::ModelShare* share : stored_shares) {
    const auto served = *model_store::create_served_model(*model::parse_share(model::serialize_share(*share)),
                                                          server::get_mode(server_config_.node.cluster),
                                                          {options, SIZE_MAX, server_config_.node.cluster.link});
    models.push_back(model_store::create_stored_model(
        *served, server::create_supply_measurement(options, parameters, scenario_.worker_thread_count)));
  }
  return !server::create_model_check(server_config_, options, parameters)(models).is_ok();
}

const Version& Vendor::add_version(std::list<Version>& versions, const model::CompiledModel& compiled) {
  versions.push_back({*model::share_model(compiled, process_.random.generate_seed()),
                      *model::Evaluator::create(compiled.manifest.program, compiled.parameters)});
  environment_.checker.add_public_description(versions.back().get_description().description);
  return versions.back();
}

void Vendor::release_version(bool retires_first_version) {
  const uint64_t drawn_seed = environment_.generator.draw_seed();
  const uint64_t seed = has_version() ? scenario_.second_model_seed.value_or(drawn_seed) : drawn_seed;
  const model::CompiledModel compiled = build_model(scenario_.model_kind, seed);
  if (exceeds_memory_limit(compiled)) {
    oversized_version_ = &add_version(other_versions_, compiled);
    return;
  }
  add_version(versions_, compiled);
  retires_first_version_ = retires_first_version;
  repeat_rollout();
}

void Vendor::publish_once(const Version& version, Callback<void(bool)> on_done) {
  publisher_.publish_version(version.shares, [this, on_done = std::move(on_done)](
                                                 const Result<client::ServerReport>& report) mutable {
    if (!report.is_ok() &&
        !std::regex_search(report.get_error().message, std::regex("memory_limit_mib|the server holds at most"))) {
      environment_.checker.report_violation(promise::kRecovery, "a publication failed: " + report.get_error().message);
    }
    on_done(report.is_ok());
  });
}

void Vendor::publish_oversized_version(Callback<void(bool)> on_done) {
  publish_once(*oversized_version_, std::move(on_done));
}

void Vendor::publish_other_model(const std::string& name, ModelKind kind, bool must_activate,
                                 Callback<void(bool)> on_done) {
  model::CompiledModel compiled = build_model(kind, environment_.generator.draw_seed());
  compiled.manifest.name = name;
  publish_other_model(compiled, must_activate, std::move(on_done));
}

void Vendor::publish_other_model(const model::CompiledModel& compiled, bool must_activate,
                                 Callback<void(bool)> on_done) {
  const Version& version = add_version(other_versions_, compiled);
  publish_once(version, [this, &version, must_activate, on_done = std::move(on_done)](bool is_stored) mutable {
    if (is_stored && must_activate) {
      change_version(model::RecordKind::kActivation, version,
                     [on_done = std::move(on_done)]() mutable { on_done(true); });
    } else {
      on_done(is_stored);
    }
  });
}

const Version* Vendor::find_version(ModelVersionId version_id) const {
  for (const std::list<Version>* versions : {&versions_, &other_versions_}) {
    for (const Version& version : *versions) {
      if (version.get_description().id == version_id) {
        return &version;
      }
    }
  }
  return nullptr;
}

void Vendor::repeat_rollout() {
  must_repeat_ = true;
  if (!std::exchange(is_running_, true)) {
    publish_version();
  }
}

void Vendor::publish_version() {
  must_repeat_ = false;
  const Version& version = versions_.back();
  publisher_.publish_version(version.shares, [this, &version](const Result<client::ServerReport>& report) {
    handle_report(report, [this, &version] {
      change_version(model::RecordKind::kActivation, version, [this, &version] {
        if (retires_first_version_ && &version != &versions_.front()) {
          change_version(model::RecordKind::kRetirement, versions_.front(), [this] { finish_rollout(); });
        } else {
          finish_rollout();
        }
      });
    });
  });
}

void Vendor::change_version(model::RecordKind kind, const Version& version, Task on_confirmed) {
  auto on_report = [this, on_confirmed = std::move(on_confirmed)](const Result<client::ServerReport>& report) mutable {
    handle_report(report, std::move(on_confirmed));
  };
  publisher_.list_models([this, kind, version_id = version.get_description().id,
                          on_report = std::move(on_report)](const Result<client::ModelListing>& listing) mutable {
    if (!listing.is_ok()) {
      on_report(listing.get_error());
    } else if (!listing->versions.contains(version_id) && kind == model::RecordKind::kRetirement) {
      on_report(listing->report);  // Every disk that held the version is lost.
    } else {
      const uint64_t sequence = process_.loop.get_time().time_since_epoch().count();
      publisher_.change_version(*listing, {.kind = kind, .sequence = sequence, .version_id = version_id},
                                std::move(on_report));
    }
  });
}

// Servers outside the quorum must copy what they lack from their operator's other servers.
void Vendor::handle_report(const Result<client::ServerReport>& report, Task on_confirmed) {
  must_repeat_ |= !report.is_ok();
  if (report.is_ok()) {
    on_confirmed();
  } else {
    spdlog::debug("the vendor repeats its rollout: {}", report.get_error().message);
    finish_rollout();
  }
}

void Vendor::finish_rollout() {
  is_running_ = must_repeat_;
  if (must_repeat_) {
    process_.loop.post_after(kRetryDelay, [this] { publish_version(); });
  }
}

}  // namespace twinfer::simulation
