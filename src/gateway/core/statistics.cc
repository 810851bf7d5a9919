#include "gateway/core/statistics.h"

#include <cmath>

namespace twinfer::gateway {
namespace {

using CountList = google::protobuf::RepeatedField<uint32_t>;

wire::StatisticsGroup create_group(WallTime time, Priority priority, const std::string& model_name,
                                   const ScanSource& source) {
  wire::StatisticsGroup group;
  wire::StatisticsKey& key = *group.mutable_key();
  key.set_day(get_day_number(time));
  key.set_is_backfill(priority == Priority::kBackfill);
  key.set_model_name(model_name);
  key.set_device_name(source.device_name);
  key.set_view(source.view);
  return group;
}

wire::StatisticsGroup create_request_group(const RequestRecord& record) {
  wire::StatisticsGroup group =
      create_group(record.end_time, record.priority, record.version->manifest.name, record.source);
  group.mutable_key()->set_version_id(record.version->id.to_hex());
  return group;
}

void set_single_count(size_t index, size_t size, CountList& counts, bool is_counted = true) {
  counts.Resize(int(size), 0);
  counts.Set(int(index), uint32_t{is_counted});
}

void add_count_list(const CountList& addition, CountList& sum) {
  sum.Resize(std::max(sum.size(), addition.size()), 0);
  std::transform(addition.begin(), addition.end(), sum.begin(), sum.begin(), std::plus());
}

// Every list has the same size for each result, also for one that is out of range.
void add_label_counts(const RequestRecord& record, wire::StatisticsGroup& group) {
  const model::Manifest& manifest = record.version->manifest;
  std::vector<int64_t> logits(manifest.labels.size());
  std::copy_n(record.logits_fixed_point.begin(), std::min(logits.size(), record.logits_fixed_point.size()),
              logits.begin());
  const model::Prediction prediction = model::compute_prediction(manifest, logits);
  const std::vector<bool> has_probabilities = model::list_probability_flags(manifest);
  for (size_t index = 0; index < std::min(manifest.labels.size(), kMaxCountedLabelCount); ++index) {
    wire::LabelCounts& label = *group.add_labels();
    label.set_label(manifest.labels[index]);
    if (const std::optional<bool> is_positive = prediction.findings[index]) {
      set_single_count(size_t{*is_positive}, 2, *label.mutable_finding_counts(), !record.is_out_of_range);
    }
    if (has_probabilities[index]) {
      const auto bin_index =
          std::ranges::count_if(get_score_edges(), [&](double edge) { return prediction.scores[index] >= edge; });
      set_single_count(size_t(bin_index), kScoreBinCount, *label.mutable_score_counts(), !record.is_out_of_range);
    }
  }
  // A change of a device's processing moves this long before it moves a robust model's scores.
  set_single_count(std::min<size_t>(record.brightness_bin.value_or(0), kScoreBinCount - 1), kScoreBinCount,
                   *group.add_labels()->mutable_score_counts(), record.brightness_bin.has_value());
}

}  // namespace

const std::vector<double>& get_score_edges() {
  static const std::vector<double> kEdges = [] {
    std::vector<double> edges;
    for (size_t index = 1; index < kScoreBinCount; ++index) {
      edges.push_back(1 / (1 + std::exp(double{kScoreBinCount} / 2 - double(index))));
    }
    return edges;
  }();
  return kEdges;
}

std::vector<double> list_brightness_edges() {
  std::vector<double> edges;
  for (size_t index = 1; index < kScoreBinCount; ++index) {
    edges.push_back(double(index) / kScoreBinCount);
  }
  return edges;
}

uint32_t compute_brightness_bin(const model::Manifest& manifest, std::span<const uint32_t> input) {
  const auto& range = std::get<model::Input>(manifest.program.nodes[0].operation);
  uint64_t sum = 0;
  for (const uint32_t value : input) {
    sum += value - uint32_t(range.minimum);
  }
  const uint64_t max_sum = input.size() * uint64_t(int64_t{range.maximum} - range.minimum);
  return uint32_t(sum * kScoreBinCount / (max_sum + 1));
}

uint32_t get_day_number(WallTime time) {
  return uint32_t(std::chrono::floor<std::chrono::days>(time).time_since_epoch().count());
}

ScanSource get_scan_source(const wire::ImageIdentifiers& image) {
  ScanSource source = {image.device_name(), image.view()};
  if (image.has_acquisition_time_s()) {
    source.acquisition_time = WallTime(std::chrono::seconds(image.acquisition_time_s()));
  }
  return source;
}

void add_counts(const wire::StatisticsGroup& addition, wire::StatisticsGroup& sum) {
  *sum.mutable_key() = addition.key();
  add_count_list(addition.outcome_counts(), *sum.mutable_outcome_counts());
  add_count_list(addition.skip_counts(), *sum.mutable_skip_counts());
  add_count_list(addition.turnaround_counts(), *sum.mutable_turnaround_counts());
  for (int index = 0; index < addition.labels_size(); ++index) {
    wire::LabelCounts& label = index < sum.labels_size() ? *sum.mutable_labels(index) : *sum.add_labels();
    label.set_label(addition.labels(index).label());
    add_count_list(addition.labels(index).finding_counts(), *label.mutable_finding_counts());
    add_count_list(addition.labels(index).score_counts(), *label.mutable_score_counts());
  }
}

void StatisticsRecorder::count_outcome(const RequestRecord& record) {
  wire::StatisticsGroup group = create_request_group(record);
  const bool has_succeeded = record.state == RequestState::kSucceeded;
  set_single_count(has_succeeded ? size_t{record.is_out_of_range} : 2, kCountedOutcomeNames.size(),
                   *group.mutable_outcome_counts());
  if (has_succeeded) {
    add_label_counts(record, group);
  }
  add_group(group);
}

void StatisticsRecorder::count_skip(WallTime time, Priority priority, const std::string& model_name,
                                    const ScanSource& source, imaging::IneligibilityCause cause) {
  wire::StatisticsGroup group = create_group(time, priority, model_name, source);
  set_single_count(size_t(cause), imaging::kIneligibilityCauseNames.size(), *group.mutable_skip_counts());
  add_group(group);
}

void StatisticsRecorder::count_delivery(const RequestRecord& record, WallTime time) {
  if (const std::optional<WallTime> start_time = record.source.acquisition_time) {
    wire::StatisticsGroup group = create_request_group(record);
    const auto bin_index = std::ranges::count_if(
        kTurnaroundEdgesS, [&](int edge_s) { return time - *start_time >= std::chrono::seconds(edge_s); });
    set_single_count(size_t(bin_index), kTurnaroundEdgesS.size() + 1, *group.mutable_turnaround_counts());
    add_group(group);
  }
}

void StatisticsRecorder::add_group(const wire::StatisticsGroup& group) {
  const std::lock_guard lock(mutex_);
  add_counts(group, groups_[group.key().SerializeAsString()]);
}

std::vector<wire::StatisticsGroup> StatisticsRecorder::take_groups() {
  const std::lock_guard lock(mutex_);
  std::vector<wire::StatisticsGroup> groups;
  for (auto& [key, group] : std::exchange(groups_, {})) {
    groups.push_back(std::move(group));
  }
  return groups;
}

}  // namespace twinfer::gateway
