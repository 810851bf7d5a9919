#include "gateway/spool/version_binding.h"

#include <spdlog/spdlog.h>

#include "gateway/core/input_codec.h"

namespace twinfer::gateway {
namespace {

auto describe_input_interface(const model::Manifest& manifest) {
  const model::InputDescription& input = manifest.input;
  const auto& range = std::get<model::Input>(manifest.program.nodes[0].operation);
  return std::tie(manifest.preprocessing, manifest.eligibility, model::get_input_shape(manifest), range.minimum,
                  range.maximum, input.layout, input.black_value, input.white_value, input.channel_black_values,
                  input.channel_white_values, input.encoding, input.normalization);
}

auto describe_output_interface(const model::Manifest& manifest, size_t index) {
  const model::OutputDescription& output = manifest.outputs[index];
  return std::tuple(output.name, output.map_labels, output.is_mask, output.has_probabilities(),
                    output.score_functions.empty(), model::get_output_shape(manifest, index));
}

std::vector<bool> list_threshold_flags(const model::Manifest& manifest) {
  std::vector<bool> flags(manifest.labels.size());
  for (size_t index = 0; index < manifest.thresholds.size(); ++index) {
    flags[index] = manifest.thresholds[index].has_value();
  }
  return flags;
}

}  // namespace

bool has_same_interface(const model::Manifest& first, const model::Manifest& second) {
  bool is_same = describe_input_interface(first) == describe_input_interface(second) && first.labels == second.labels &&
                 list_threshold_flags(first) == list_threshold_flags(second) &&
                 first.withholds_maps >= second.withholds_maps && first.outputs.size() == second.outputs.size();
  for (size_t index = 0; is_same && index < first.outputs.size(); ++index) {
    is_same = describe_output_interface(first, index) == describe_output_interface(second, index);
  }
  return is_same;
}

void bind_version(Transaction& transaction, RequestRow& row,
                  const std::shared_ptr<const model::ModelVersion>& active_version) {
  wire::SpooledRequest& stored = row.stored.value();
  stored.set_is_unbound(false);
  const std::string version_id = active_version->id.to_bytes();
  Result<RequestRecord> record = convert_request(transaction, row.id, row.stored);
  if (stored.version_id() == version_id || !record.is_ok()) {
    return;
  }
  // The record's own version has the site's thresholds.
  if (!has_same_interface(transaction.read_version(stored.version_id())->manifest, active_version->manifest)) {
    spdlog::warn("request {} keeps version {}, since the active version {} has other inputs or outputs",
                 record->id.to_hex(), record->version->id.to_hex(), active_version->id.to_hex());
    return;
  }
  const std::string encoded_input = load_inputs(transaction, std::span(&row.id, 1))[0].value_or("");
  const Result<RingArray> input = decode_input(*record, model::view_as_bytes(encoded_input));
  if (!input.is_ok()) {
    return;  // The next claim fails the request.
  }
  record->version = active_version;
  transaction.store_version(active_version);
  transaction.execute_statement(
      "UPDATE inputs SET input = ?2 WHERE request_id = ?1",
      {row.id, transaction.get_key().seal_value("inputs", row.id, model::view_as_text(encode_input(*record, *input)))});
  transaction.execute_statement("UPDATE requests SET version_id = ?2 WHERE id = ?1", {row.id, version_id});
  transaction.execute_statement("UPDATE pending SET version_id = ?2 WHERE request_id = ?1", {row.id, version_id});
  stored.set_version_id(version_id);
  row.pending.value().queue.version_id = version_id;
}

}  // namespace twinfer::gateway
