#include <fmt/format.h>

#include "cli/command.h"
#include "cli/field_output.h"
#include "cli/performance_model.h"
#include "cli/planned_model.h"
#include "model/contract.h"
#include "model/model_file.h"
#include "model/result_policy.h"
#include "protocol/plan.h"

namespace twinfer::cli {
namespace {

using Json = nlohmann::ordered_json;

struct InspectOptions {
  std::filesystem::path model_path;
  Hardware hardware;
  bool prints_json = false;
};

Json describe_cost(const protocol::Cost& cost, const InspectOptions& options) {
  return {{"flight_count", cost.flight_count},
          {"peer_bytes_per_scan", cost.peer_bytes},
          {"dealer_bytes_per_scan", cost.dealer_bytes},
          {"weight_mask_bytes", cost.weight_mask_bytes},
          {"multiplication_count", cost.multiplication_count},
          {"predicted_latency_s", predict_evaluation_s(cost, options.hardware)}};
}

Json describe_two_party_cost(const supply::SuppliedModel& model, const InspectOptions& options) {
  const ScanCost cost(model);
  return {{"flight_count", cost.flight_count},
          {"online_bytes_per_scan", cost.peer_bytes},
          {"offline_bytes_per_scan", cost.generation_bytes},
          {"weight_mask_bytes", cost.weight_mask_bytes},
          {"ot_count", cost.ot_counts[0] + cost.ot_counts[1]},
          {"bundle_bytes", std::ranges::max(cost.bundle_bytes)},
          {"predicted_latency_s", predict_idle_latency_s(cost, options.hardware)},
          {"predicted_pair_capacity_scans_per_s", predict_pair_capacity(cost, options.hardware)}};
}

void print_json(const model::Manifest& manifest, const protocol::Plan& plan, const supply::SuppliedModel& two_party,
                const InspectOptions& options) {
  Json result = {
      {"name", manifest.name}, {"input_shape", model::get_onnx_input_shape(manifest)}, {"labels", manifest.labels}};
  result.update(describe_cost(plan.cost, options));
  result["predicted_latency_s"] = predict_idle_latency_s(plan.cost, options.hardware);
  result["predicted_pair_capacity_scans_per_s"] = predict_pair_capacity(plan.cost, options.hardware);
  result["two_party"] = describe_two_party_cost(two_party, options);
  for (size_t index = 0; index < plan.node_costs.size(); ++index) {
    const model::Node& node = manifest.program.nodes[index];
    Json layer = {{"name", node.name}, {"operation", model::get_operation_name(node.operation)}};
    layer.update(describe_cost(plan.node_costs[index], options));
    const protocol::Cost& two_party_cost = two_party.served->plan->node_costs[index];
    layer["two_party"] = {{"flight_count", two_party_cost.flight_count},
                          {"online_bytes_per_scan", two_party_cost.peer_bytes}};
    result["layers"].push_back(std::move(layer));
  }
  for (const model::ContractTerm& term : model::describe_contract(manifest)) {
    result["contract"][term.name] = term.value;
  }
  result["needs_compilation"] = !model::describe_compilation_advice(manifest).empty();
  result["manifest"] = Json::parse(model::format_manifest_json(manifest));
  fmt::print("{}\n", format_json_line(result));
}

void print_table(const model::Manifest& manifest, const protocol::Plan& plan, const supply::SuppliedModel& two_party,
                 const InspectOptions& options) {
  fmt::print("model:  {}\ninput:  '{}' {}, black {}, white {}\nlabels: {}\n\n", manifest.name, manifest.input.name,
             fmt::join(model::get_onnx_input_shape(manifest), "x"), manifest.input.black_value,
             manifest.input.white_value, fmt::join(manifest.labels, ", "));
  for (const model::ContractTerm& term : model::describe_contract(manifest)) {
    fmt::print("{:<22} {}\n", term.name, term.value);
  }
  fmt::print("\n");
  fmt::print("{:<14} {:>13} {:>4} {:>7} {:>9} {:>9} {:>10}  {}\n", "operation", "HxWxC", "bits", "flights", "peer MB",
             "dealer MB", "latency ms", "name");
  for (size_t index = 0; index < plan.node_costs.size(); ++index) {
    const model::Node& node = manifest.program.nodes[index];
    const protocol::Cost& cost = plan.node_costs[index];
    const auto* requantize = std::get_if<model::Requantize>(&node.operation);
    fmt::print("{:<14} {:>13} {:>4} {:>7} {:>9.3f} {:>9.3f} {:>10.1f}  {}\n", model::get_operation_name(node.operation),
               fmt::format("{}x{}x{}", node.shape.height, node.shape.width, node.shape.channel_count),
               requantize ? std::to_string(requantize->input_bits) : "", cost.flight_count, cost.peer_bytes / 1e6,
               cost.dealer_bytes / 1e6, predict_evaluation_s(cost, options.hardware) * 1e3, node.name);
  }
  fmt::print(
      "\nWith dealers, as in the table\nper scan:        {} flights, {:.2f} MB each way, {:.2f} MB from the dealer\n",
      plan.cost.flight_count, plan.cost.peer_bytes / 1e6, plan.cost.dealer_bytes / 1e6);
  fmt::print("per weight mask: {:.2f} MB each way\n", plan.cost.weight_mask_bytes / 1e6);
  fmt::print("predicted:       {:.2f} s per scan on an idle pair at {} ms and {} Mbit/s\n",
             predict_idle_latency_s(plan.cost, options.hardware), options.hardware.round_trip_ms,
             options.hardware.bandwidth_mbit_s);
  const ScanCost cost(two_party);
  fmt::print("\nWithout dealers\nper scan:        {} flights, {:.2f} MB each way online, {:.2f} MB for generation\n",
             cost.flight_count, cost.peer_bytes / 1e6, cost.generation_bytes / 1e6);
  fmt::print("per weight mask: {:.2f} MB each way\npredicted:       {:.2f} s per scan\n", cost.weight_mask_bytes / 1e6,
             predict_idle_latency_s(cost, options.hardware));
}

Status run_inspect(const InspectOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(const auto model, model::read_model_file(options.model_path));
  TWINFER_ASSIGN_OR_RETURN(const auto with_dealers,
                           create_planned_model(model, protocol::Mode::kDealer, options.hardware));
  TWINFER_ASSIGN_OR_RETURN(const auto two_party, create_planned_model(model, protocol::Mode::kPair, options.hardware));
  if (const std::string advice = model::describe_compilation_advice(model.manifest); !advice.empty()) {
    fmt::print(stderr, "warning: {}\n", advice);
  }
  (options.prints_json ? print_json : print_table)(model.manifest, *with_dealers->served->plan, *two_party, options);
  return {};
}

}  // namespace

void add_inspect_command(CLI::App& parent) {
  const auto options = std::make_shared<InspectOptions>();
  CLI::App& command =
      *parent.add_subcommand("inspect", "Show a compiled model's layers, traffic and predicted latency");
  command.add_option("model", options->model_path, "The compiled model (.twm)")->required();
  add_hardware_options(command, options->hardware);
  command.add_flag("--json", options->prints_json, "Print JSON, including the manifest");
  command.footer("Example:\n  twinfer model inspect chest.twm --round-trip-ms 30 --bandwidth-mbit-s 200");
  set_action(command, [options] { return run_inspect(*options); });
}

}  // namespace twinfer::cli
