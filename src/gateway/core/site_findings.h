// What a hospital has decided about a model's labels: the tables [findings.MODEL.LABEL]. See docs/reference/hl7.md.
#pragma once

#include <map>

#include "gateway/core/request.h"

namespace twinfer::wire {
class SpooledRequest;
}  // namespace twinfer::wire

namespace twinfer::gateway {

// The name of [hl7] among the destinations. Stored in the spool.
inline constexpr std::string_view kHl7Destination = "hl7";

enum class WorklistPriority : uint8_t { kRoutine, kAsap, kStat };

struct FindingOptions {
  WorklistPriority priority = WorklistPriority::kRoutine;  // Of a positive finding.
  std::string code;                                        // Empty, or with `coding_scheme`.
  std::string coding_scheme;
  std::optional<double> threshold;  // In place of the vendor's.
};

using ModelFindings = std::map<std::string, FindingOptions>;  // By label.
using SiteFindings = std::map<std::string, ModelFindings>;    // By model name.
using SiteThresholds = std::map<uint32_t, double>;            // By the label's index.

// Empty for a model without a table.
const ModelFindings& get_model_findings(const SiteFindings& findings, const std::string& model_name);

// kUnavailable if a table of the model could never take effect: its label is unknown, its threshold exceeds any
// probability, or it has a priority and neither it nor the model has a threshold.
Result<SiteThresholds> resolve_site_thresholds(const SiteFindings& findings, const model::Manifest& manifest);

// A copy of `version` whose manifest has `thresholds`, so that every output of a request uses them. Its id and its
// description stay. Keeps the last few copies. Thread-safe.
std::shared_ptr<const model::ModelVersion> apply_site_thresholds(std::shared_ptr<const model::ModelVersion> version,
                                                                 const SiteThresholds& thresholds);

// Stores the priorities and the codes, so that they hold under the configuration of any sender.
void store_site_findings(const ModelFindings& findings, wire::SpooledRequest& stored);
// Without thresholds, which the request's version has.
ModelFindings load_site_findings(const wire::SpooledRequest& stored);
// Each label gets the higher priority, and the code of `stored_findings` if that has one.
ModelFindings merge_findings(ModelFindings stored_findings, const ModelFindings& own_findings);

// The highest one among the positive findings. kRoutine without scores.
WorklistPriority compute_worklist_priority(const ModelFindings& findings, const RequestRecord& record);

}  // namespace twinfer::gateway
