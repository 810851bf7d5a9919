#include "gateway/core/site_findings.h"

#include <fmt/ranges.h>

#include <mutex>

#include "spool.pb.h"

namespace twinfer::gateway {
namespace {

bool has_probability_score(const model::Manifest& manifest, size_t label_index) {
  for (size_t index = 0; index < manifest.outputs.size(); ++index) {
    const size_t score_count = model::get_output_shape(manifest, index).get_element_count();
    if (label_index < score_count) {
      return manifest.outputs[index].has_probabilities() && manifest.outputs[index].score_functions.empty();
    }
    label_index -= score_count;
  }
  return false;
}

}  // namespace

const ModelFindings& get_model_findings(const SiteFindings& findings, const std::string& model_name) {
  static const ModelFindings kNoFindings;
  const auto position = findings.find(model_name);
  return position == findings.end() ? kNoFindings : position->second;
}

Result<SiteThresholds> resolve_site_thresholds(const SiteFindings& findings, const model::Manifest& manifest) {
  SiteThresholds thresholds;
  for (const auto& [label, options] : get_model_findings(findings, manifest.name)) {
    const auto index = uint32_t(std::ranges::find(manifest.labels, label) - manifest.labels.begin());
    if (index == manifest.labels.size()) {
      return make_error(ErrorCode::kUnavailable,
                        "[findings.{}.{}] names no label of the model, expected one of {:.400}", manifest.name, label,
                        fmt::to_string(fmt::join(manifest.labels, ", ")));
    }
    if (options.threshold > 1 && has_probability_score(manifest, index)) {
      return make_error(ErrorCode::kUnavailable, "[findings.{}.{}] has the threshold {}, but its score is from 0 to 1",
                        manifest.name, label, *options.threshold);
    }
    if (options.threshold) {
      thresholds[index] = *options.threshold;
    } else if (options.priority != WorklistPriority::kRoutine &&
               (manifest.thresholds.empty() || !manifest.thresholds[index])) {
      return make_error(ErrorCode::kUnavailable, "[findings.{}.{}] needs a threshold, since the model has none for it",
                        manifest.name, label);
    }
  }
  return thresholds;
}

std::shared_ptr<const model::ModelVersion> apply_site_thresholds(std::shared_ptr<const model::ModelVersion> version,
                                                                 const SiteThresholds& thresholds) {
  constexpr size_t kMaxCopyCount = 64;
  if (thresholds.empty()) {
    return version;
  }
  static std::mutex mutex;
  static std::map<std::pair<ModelVersionId, SiteThresholds>, std::shared_ptr<const model::ModelVersion>> copies;
  const std::scoped_lock lock(mutex);
  if (const auto position = copies.find({version->id, thresholds}); position != copies.end()) {
    return position->second;
  }
  if (copies.size() == kMaxCopyCount) {
    copies.clear();
  }
  auto copy = std::make_shared<model::ModelVersion>(*version);
  copy->manifest.thresholds.resize(copy->manifest.labels.size());
  for (const auto& [index, threshold] : thresholds) {
    copy->manifest.thresholds.at(index) = threshold;
  }
  return copies[{version->id, thresholds}] = std::move(copy);
}

void store_site_findings(const ModelFindings& findings, wire::SpooledRequest& stored) {
  for (const auto& [label, options] : findings) {
    wire::SiteFinding& finding = (*stored.mutable_site_findings())[label];
    finding.set_priority(uint32_t(options.priority));
    finding.set_code(options.code);
    finding.set_coding_scheme(options.coding_scheme);
  }
}

ModelFindings load_site_findings(const wire::SpooledRequest& stored) {
  ModelFindings findings;
  for (const auto& [label, finding] : stored.site_findings()) {
    findings[label] = {WorklistPriority(finding.priority()), finding.code(), finding.coding_scheme()};
  }
  return findings;
}

ModelFindings merge_findings(ModelFindings stored_findings, const ModelFindings& own_findings) {
  for (const auto& [label, own_options] : own_findings) {
    FindingOptions& options = stored_findings[label];
    options.priority = std::max(options.priority, own_options.priority);
    if (options.code.empty()) {
      options.code = own_options.code;
      options.coding_scheme = own_options.coding_scheme;
    }
  }
  return stored_findings;
}

WorklistPriority compute_worklist_priority(const ModelFindings& findings, const RequestRecord& record) {
  const model::Manifest& manifest = record.version->manifest;
  WorklistPriority priority = WorklistPriority::kRoutine;
  if (record.state != RequestState::kSucceeded || record.is_out_of_range || findings.empty()) {
    return priority;
  }
  const model::Prediction prediction =
      model::compute_prediction(manifest, std::span(record.logits_fixed_point).first(manifest.labels.size()));
  for (size_t index = 0; index < manifest.labels.size(); ++index) {
    if (const auto options = findings.find(manifest.labels[index]);
        options != findings.end() && prediction.findings[index].value_or(false)) {
      priority = std::max(priority, options->second.priority);
    }
  }
  return priority;
}

}  // namespace twinfer::gateway
