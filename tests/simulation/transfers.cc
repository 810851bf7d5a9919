// The phase without faults, in which large shares cross a hospital's slow link.
#include "model/testing/test_models.h"
#include "simulation/simulation.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kCoarseSize = 4;
constexpr Duration kSmallScanInterval = 2s;

// Pools the input, and enlarges one convolution of that into a mask.
model::CompiledModel build_large_model(const Transfers& transfers) {
  using model::testing::make_window;
  model::testing::ModelBuilder builder(1, {transfers.input_size, transfers.input_size, 1});
  const auto pooled = builder.add_sum_pool(0, make_window(2, transfers.input_size / kCoarseSize));
  const auto logits = builder.add_convolution(pooled, 1, make_window(1));
  std::vector<int32_t> nearest = model::testing::list_indexes(transfers.mask_size);
  for (int32_t& index : nearest) {
    index /= static_cast<int32_t>(transfers.mask_size / kCoarseSize);
  }
  const auto mask =
      builder.add_gather(logits, model::testing::make_gather(builder.get_shape(logits), nearest, nearest, {0}),
                         {transfers.mask_size, transfers.mask_size, 1});
  model::CompiledModel model = std::move(builder).build_model("large", {mask});
  model.manifest.labels = {};
  model::OutputDescription& output = model.manifest.outputs.back();
  output.activation = model::OutputActivation::kSigmoid;
  output.map_labels = {"lung"};
  output.is_mask = true;
  return model;
}

}  // namespace

bool Simulation::publish_large_model(const Transfers& transfers) {
  return wait_for_publication([&](Callback<void(bool)> on_done) {
    vendor_.publish_other_model(build_large_model(transfers), true, std::move(on_done));
  });
}

void Simulation::check_transfers(const Transfers& transfers) {
  WireChecker& checker = environment_.checker;
  if (!publish_large_model(transfers)) {
    checker.report_violation(promise::kProgress, "the servers refused the large model");
    return;
  }
  environment_.internet.set_access_link("slow", transfers.bandwidth_mbit_s, transfers.bandwidth_mbit_s);
  Hospital& slow = hospitals_.emplace_back(environment_, "slow", vendor_, cluster_.get_config().pairs);
  Hospital& other = hospitals_.emplace_back(environment_, "other", vendor_, cluster_.get_config().pairs);
  run_for(5s);

  const double scan_bytes =
      4.0 * (transfers.input_size * transfers.input_size + 2 * transfers.mask_size * transfers.mask_size);
  const Duration link_time =
      from_seconds(8e-6 * scan_bytes * double(transfers.scan_count) / transfers.bandwidth_mbit_s);
  // Only the wait for the earlier scans counts toward the deadline.
  const Duration deadline = 10s + link_time - link_time / static_cast<int>(transfers.scan_count);
  for (size_t index = 0; index < transfers.scan_count; ++index) {
    slow.submit_model_scan("large", deadline, admission::Priority::kLive);
  }
  const TimePoint end_time = environment_.loop.get_time() + link_time * 5 / 4 + 30s;
  while (slow.get_open_request_count() > 0 && environment_.loop.get_time() < end_time && !checker.get_violation()) {
    other.submit_scan(admission::kDefaultLatencyTarget, admission::Priority::kLive);
    run_for(kSmallScanInterval);
  }
  // A lagging scan may get a second attempt up to kMinDuplicateBytes plus one second of bandwidth_mbit_s.
  const double max_duplicate_bytes = client::TransferBudget::kMinDuplicateBytes + transfers.bandwidth_mbit_s * 1e6 / 8;
  const size_t max_evaluation_count = scan_bytes <= max_duplicate_bytes ? 2 : 1;
  for (const RequestRecord& record : slow.get_history()) {
    if (record.status != client::RequestStatus::kSucceeded || record.accepted_attempt_count > max_evaluation_count) {
      checker.report_violation(promise::kProgress,
                               fmt::format("a large scan had {} attempts, of which {} were accepted: {}",
                                           record.attempt_count, record.accepted_attempt_count, record.error_message));
    }
  }
  check_quiescence();
  for (const RequestRecord& record : other.get_history()) {
    if (record.status != client::RequestStatus::kSucceeded ||
        (scenario_.model_kind == ModelKind::kTiny &&
         record.response_time > record.submission_time + admission::kDefaultLatencyTarget)) {
      checker.report_violation(promise::kIsolation, "a small scan was late beside large ones: " + record.error_message);
    }
  }
}

}  // namespace twinfer::simulation
