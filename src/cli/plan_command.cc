// twinfer plan: the machines, memory, traffic and cost that a model and a peak rate need.
#include <cmath>
#include <optional>

#include "admission/parameters.h"
#include "cli/command.h"
#include "cli/performance_model.h"
#include "cli/planned_model.h"
#include "cli/scan_output.h"
#include "config/node_config.h"
#include "dealer/dealer_client.h"
#include "gateway/spool/admission.h"
#include "model/contract.h"
#include "model/model_file.h"
#include "protocol/plan_memory.h"
#include "server/context.h"
#include "supply/two_party_source/two_party_source.h"

namespace twinfer::cli {
namespace {

using Json = nlohmann::ordered_json;

// A dealer's queue must stay short, so that a pool refills after a burst.
constexpr double kDealerUtilisation = 0.8;
constexpr double kMaxPairCount = 1e6;

struct PlanOptions {
  std::filesystem::path model_path;
  Hardware hardware;
  double peak_scans_per_s = 0;
  std::optional<size_t> pair_count;
  double scans_per_day = 200'000;
  double transfer_price_per_gb = 0.02;
  double dealer_transfer_price_per_gb = 0;
  double core_price_per_hour = 0.04;
  double outage_minutes = 15;
  bool prints_json = false;
};

// One spare in four, and at least one.
size_t add_spares(size_t count) { return count + (count + 3) / 4; }

size_t round_up_to_mib(double byte_count) { return static_cast<size_t>(std::ceil(byte_count / (1 << 20))); }

// Follows the server's accounting: the pool's bundles get half of what the model leaves, and its triples a quarter.
double predict_server_memory_bytes(const supply::SuppliedModel& model, const PlanOptions& options) {
  const ScanCost cost(model);
  const config::ServerConfig defaults;
  const double capacity = compute_pair_capacity_bound(cost, options.hardware);
  const double running_count =
      std::clamp<double>(std::ceil(capacity * options.hardware.latency_target_s), 1, defaults.max_running_scan_count);
  const auto mask_bytes = static_cast<double>(model.get_mask_memory_bytes());
  const double bundle_bytes =
      (cost.bundle_bytes[0] + cost.bundle_bytes[1]) / 2.0 + mask_bytes / options.hardware.scans_per_weight_mask;
  const size_t pool_count = get_planned_pool_bundle_count(cost, options.hardware);
  const double pool_bytes = pool_count * bundle_bytes;
  const double triple_bytes = config::kTriplesPerPoolBundle * pool_count * model.cost.triple_bytes;
  const size_t order_count = 3 * supply::get_max_orders_per_role(options.hardware.server_core_count);
  const double running_bytes = running_count * (model.tiled->scan_memory_bytes + bundle_bytes) + 2 * mask_bytes +
                               order_count * model.cost.order_memory_bytes;
  const size_t source_bytes = model.generation == nullptr ? 0 : supply::get_generation_memory_bytes({}, {});
  const double session_bytes = model.served->byte_count + model.served->loaded_bytes + source_bytes +
                               std::max({2 * pool_bytes, 2 * triple_bytes / admission::kTripleMemoryFraction,
                                         pool_bytes + triple_bytes + running_bytes});
  return std::max(server::get_needed_memory_limit(static_cast<size_t>(session_bytes), 0),
                  get_least_server_memory_bytes(model, options.hardware));
}

// Half of a dealer's limit caches the weight masks of its pairs, which have two during a rotation.
double predict_dealer_memory_bytes(const protocol::Plan& plan, size_t pair_count, size_t dealer_count) {
  const size_t dealers_per_pair = std::min(2 * dealer::DealerClient::kDealersPerRegion, dealer_count);
  const double served_pair_count = std::ceil(static_cast<double>(pair_count * dealers_per_pair) / dealer_count);
  return std::max<double>(2 * 2 * served_pair_count * plan.weights_memory_bytes,
                          protocol::get_memory_limit_for_plan(plan.peak_memory_bytes));
}

Result<Json> plan_fleet(const model::CompiledModel& compiled, protocol::Mode mode, const PlanOptions& options) {
  const Hardware& hardware = options.hardware;
  TWINFER_ASSIGN_OR_RETURN(const auto model, create_planned_model(compiled, mode, hardware));
  const ScanCost cost(*model);
  // The rate per pair grows with the fleet up to a client's subset.
  size_t subset_size = 1;
  while (subset_size < admission::kMinSubsetSize &&
         subset_size * predict_pair_rate(cost, hardware, subset_size) < options.peak_scans_per_s) {
    ++subset_size;
  }
  const double pair_rate = predict_pair_rate(cost, hardware, subset_size);
  if (pair_rate * kMaxPairCount < options.peak_scans_per_s) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no fleet meets --latency-target-s {}: one scan on an idle pair takes {:.2f} s, with {} flights",
                      options.hardware.latency_target_s, predict_idle_latency_s(cost, hardware), cost.flight_count);
  }
  const auto min_pair_count =
      std::max(subset_size, static_cast<size_t>(std::ceil(options.peak_scans_per_s / pair_rate)));
  const size_t pair_count = options.pair_count.value_or(add_spares(min_pair_count));
  if (pair_count < min_pair_count) {
    return make_error(ErrorCode::kFailedPrecondition, "--pairs is {}, but --peak-rate {} needs at least {}", pair_count,
                      options.peak_scans_per_s, min_pair_count);
  }
  const double idle_cpu_s_per_scan = predict_server_idle_core_share(hardware) * pair_count / options.peak_scans_per_s;
  const double peer_gb_per_day = 2 * get_peer_bytes_per_scan(cost, hardware) * options.scans_per_day / 1e9;
  const double dealer_gb_per_day = cost.dealer_bytes * options.scans_per_day / 1e9;
  Json fields{{"pair_count", pair_count},
              {"min_pair_count", min_pair_count},
              {"idle_latency_s", predict_idle_latency_s(cost, hardware)},
              {"pair_rate_scans_per_s", pair_rate},
              {"pair_capacity_scans_per_s", predict_pair_capacity(cost, hardware)},
              {"server_cpu_s_per_scan", predict_server_cpu_s(cost, hardware) + idle_cpu_s_per_scan},
              {"server_memory_limit_mib", round_up_to_mib(predict_server_memory_bytes(*model, options))},
              {"peer_mb_per_scan", get_peer_bytes_per_scan(cost, hardware) / 1e6},
              {"peer_gb_per_day", peer_gb_per_day},
              {"transfer_cost_per_day", peer_gb_per_day * options.transfer_price_per_gb +
                                            dealer_gb_per_day * options.dealer_transfer_price_per_gb}};
  if (mode == protocol::Mode::kDealer) {
    const double dealer_capacity = predict_dealer_capacity(cost, hardware);
    const auto min_dealers_per_region =
        static_cast<size_t>(std::ceil(options.peak_scans_per_s / 2 / (kDealerUtilisation * dealer_capacity)));
    const size_t dealer_count = 2 * add_spares(min_dealers_per_region);
    const double dealer_memory_bytes = predict_dealer_memory_bytes(*model->served->plan, pair_count, dealer_count);
    fields.update({{"dealer_count", dealer_count},
                   {"min_dealer_count", 2 * min_dealers_per_region},
                   {"dealer_capacity_scans_per_s", dealer_capacity},
                   {"dealer_cpu_s_per_scan", predict_dealer_cpu_s(cost, hardware)},
                   {"dealer_memory_limit_mib", round_up_to_mib(dealer_memory_bytes)},
                   {"dealer_gb_per_day", dealer_gb_per_day}});
  } else {
    fields["lpn_table_mib"] = select_ot_parameters(hardware).get_table_mib();
  }
  const size_t dealer_count = fields.value("dealer_count", size_t{0});
  const size_t core_count = 2 * pair_count * hardware.server_core_count + dealer_count * hardware.dealer_core_count;
  const double machine_cost_per_day = 24 * options.core_price_per_hour * core_count;
  fields.update({{"machine_count", 2 * pair_count + dealer_count},
                 {"core_count", core_count},
                 {"machine_cost_per_day", machine_cost_per_day},
                 {"total_cost_per_day", machine_cost_per_day + fields["transfer_cost_per_day"].get<double>()}});
  return fields;
}

// For one spool that gets all scans, at the default retention.
Json plan_gateway(const model::Manifest& manifest, const PlanOptions& options) {
  constexpr double kRecordBytes = 1200;  // Without the outputs.
  constexpr double kDeliveryContextBytes = 500;
  constexpr double kPreviewBytes = 200'000;
  constexpr double kInputElementBytes = 2;     // At most.
  constexpr double kOneSenderShare = 7.0 / 8;  // See gateway::is_within_share().
  const double live_fraction = gateway::kCapacityFractions[size_t(gateway::Priority::kLive)];
  const double retention_days = to_seconds(gateway::SpoolOptions().retention) / (24 * 3600);
  const double result_bytes =
      kRecordBytes + static_cast<double>(sizeof(int32_t) * model::get_output_element_count(manifest.program));
  const ring::Shape& shape = model::get_input_shape(manifest);
  const double work_bytes = kInputElementBytes * shape.height * shape.width * shape.channel_count +
                            kDeliveryContextBytes +
                            (model::has_thresholds(manifest) || model::has_heat_maps(manifest) ? kPreviewBytes : 0);
  const double outage_scan_count = 60 * options.outage_minutes * options.peak_scans_per_s;
  return {{"result_limit_mib",
           round_up_to_mib(retention_days * options.scans_per_day * result_bytes / (live_fraction * kOneSenderShare))},
          {"spool_limit_mib", round_up_to_mib(outage_scan_count * work_bytes / (live_fraction * kOneSenderShare))}};
}

void print_comparison(const Json& without_dealers, const Json& with_dealers) {
  const auto print_row = [](std::string_view key, std::string_view left, std::string_view right) {
    fmt::print("{:<28} {:>16} {:>16}\n", key, left, right);
  };
  const auto format_value = [](const Json& value) {
    return value.is_number_float() ? fmt::format("{:.3f}", value.get<double>()) : value.is_null() ? "-" : value.dump();
  };
  print_row("", "Without dealers", "With dealers");
  Json fields = with_dealers;
  fields.update(without_dealers);
  fields.erase("error");
  for (const auto& field : fields.items()) {
    print_row(field.key(), format_value(without_dealers.value(field.key(), Json())),
              format_value(with_dealers.value(field.key(), Json())));
  }
  if (without_dealers.contains("error")) {
    fmt::print("\nWithout dealers, {}\n", without_dealers["error"].get<std::string>());
  }
}

// A fleet without dealers needs more, so it may be impossible where one with dealers is not.
Status run_plan(const PlanOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto model, model::read_model_file(options.model_path));
  TWINFER_ASSIGN_OR_RETURN(Json with_dealers, plan_fleet(model, protocol::Mode::kDealer, options));
  const Result<Json> result = plan_fleet(model, protocol::Mode::kPair, options);
  const Json without_dealers = result.is_ok() ? *result : Json{{"error", result.get_error().message}};
  const Json gateway = plan_gateway(model.manifest, options);
  if (options.prints_json) {
    with_dealers["gateway"] = gateway;
    with_dealers["two_party"] = without_dealers;
    print_fields(with_dealers, true);
  } else {
    print_comparison(without_dealers, with_dealers);
    fmt::print("\nA gateway that gets all of these scans needs result_limit_mib = {} and spool_limit_mib = {}\n",
               gateway["result_limit_mib"].dump(), gateway["spool_limit_mib"].dump());
  }
  return {};
}

}  // namespace

void add_plan_command(CLI::App& parent) {
  const auto options = std::make_shared<PlanOptions>();
  CLI::App& command =
      *parent.add_subcommand("plan", "Size a fleet for a model, a link and a peak rate, with and without dealers");
  command.add_option("model", options->model_path, "The compiled model (.twm)")->required();
  const auto add_number = [&](const char* name, double& value, double minimum, const char* help) {
    return command.add_option(name, value, help)->check(create_range_validator(minimum, 1e9).description(""));
  };
  add_number("--peak-rate", options->peak_scans_per_s, 0.001, "Scans per second at the peak")->required();
  command.add_option("--pairs", options->pair_count, "Plan for this many pairs, instead of the minimum and its spares")
      ->check(create_range_validator(1.0, kMaxPairCount).description(""));
  add_number("--scans-per-day", options->scans_per_day, 0, "For the daily traffic")->capture_default_str();
  add_number("--outage-minutes", options->outage_minutes, 0,
             "Of the pairs or the PACS at the peak, for a gateway's spool")
      ->capture_default_str();
  add_number("--price-per-gb", options->transfer_price_per_gb, 0, "Between the regions, in any currency")
      ->capture_default_str();
  add_number("--dealer-price-per-gb", options->dealer_transfer_price_per_gb, 0,
             "From dealers to the servers of their region")
      ->capture_default_str();
  add_number("--price-per-core-hour", options->core_price_per_hour, 0, "Of servers and dealers, with their memory")
      ->capture_default_str();
  add_hardware_options(command, options->hardware);
  command.add_flag("--json", options->prints_json, "Print one JSON object");
  command.footer("Example:\n  twinfer plan chest.twm --peak-rate 20 --round-trip-ms 30 --bandwidth-mbit-s 1000");
  set_action(command, [options] { return run_plan(*options); });
}

}  // namespace twinfer::cli
