#include "gateway/evaluation/canary_service.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "base/file.h"

namespace twinfer::gateway {
namespace {

using client::CanaryVerdict;
using client::PairId;
using client::PairVerdict;
using Verdicts = std::map<PairId, PairVerdict>;

// A document's key is a pair id. Its value is "<verdict> <version id>", or kReadmission. A readmission is explicit so
// that a lost or damaged document readmits no pair.
constexpr std::string_view kCanaryDocumentKind = "canary";
constexpr std::string_view kReadmission = "readmitted";
constexpr Duration kSynchronizationInterval = std::chrono::milliseconds(500);

// A document's value is the result's digest, followed by the pair ids, which are separated by spaces.
constexpr std::string_view kBaselineDocumentKind = "canary baseline";

// A document of kCanaryDocumentKind with this prefix and a pair id holds the restore mark under which the pair passed.
constexpr std::string_view kCheckKeyPrefix = "checked ";
constexpr char kDowntimeSeparator = '@';
// One with this prefix holds the number of the pair's readmissions.
constexpr std::string_view kCountKeyPrefix = "readmissions ";

// Each line is "<pair id> <readmission count> <verdict> <version id>".
constexpr const char* kCopyFileName = "canary.verdicts";
constexpr size_t kMaxCopyBytes = size_t{1} << 20;

std::string format_mark(const RestoreMark& mark) {
  return mark.downtime.empty() ? mark.restore : mark.restore + kDowntimeSeparator + mark.downtime;
}

std::string format_verdict(const PairVerdict& verdict) {
  return fmt::format("{} {}", get_name(verdict.verdict), verdict.version_id.to_hex());
}

// 0 unless `text` is a number.
uint64_t parse_count(const std::string& text) {
  uint64_t count = 0;
  return absl::SimpleAtoi(text, &count) ? count : 0;
}

// The values of the documents whose key is `prefix` and a pair id.
std::map<PairId, std::string> select_documents(const std::map<std::string, std::string>& documents,
                                               std::string_view prefix) {
  std::map<PairId, std::string> values;
  for (const auto& [key, value] : documents) {
    if (PairId pair_id = 0; key.starts_with(prefix) && absl::SimpleAtoi(key.substr(prefix.size()), &pair_id)) {
      values[pair_id] = value;
    }
  }
  return values;
}

client::CanaryBaselines parse_baselines(const std::map<std::string, std::string>& documents) {
  client::CanaryBaselines baselines;
  for (const auto& [key, value] : documents) {
    client::CanaryBaseline& baseline = baselines[key];
    const size_t digest_bytes = value.copy(reinterpret_cast<char*>(baseline.result.data()), baseline.result.size());
    for (const auto field : absl::StrSplit(value.substr(digest_bytes), ' ')) {
      if (PairId pair_id = 0; absl::SimpleAtoi(field, &pair_id)) {
        baseline.pair_ids.insert(pair_id);
      }
    }
  }
  return baselines;
}

Verdicts parse_verdicts(const std::map<std::string, std::string>& documents) {
  Verdicts verdicts;
  for (const auto& [key, value] : documents) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(value, ' ');
    const Result<ModelVersionId> version_id = ModelVersionId::parse_hex(fields.second);
    if (PairId pair_id = 0; absl::SimpleAtoi(key, &pair_id) && version_id.is_ok()) {
      const bool is_mismatch = fields.first == get_name(CanaryVerdict::kMismatch);
      verdicts[pair_id] = {is_mismatch ? CanaryVerdict::kMismatch : CanaryVerdict::kDropped, *version_id};
    }
  }
  return verdicts;
}

}  // namespace

const char* get_name(CanaryVerdict verdict) { return verdict == CanaryVerdict::kMismatch ? "mismatch" : "dropped"; }

bool overrides_readmission(const std::string& value, const std::string& other_value) {
  return other_value == kReadmission && !parse_verdicts({{"0", value}}).empty();
}

Result<Verdicts> list_verdicts(Spool& spool) {
  TWINFER_ASSIGN_OR_RETURN(const auto documents, spool.get_documents().list_documents(kCanaryDocumentKind));
  return parse_verdicts(documents);
}

Status readmit_pair(Spool& spool, PairId pair_id, const std::set<PairId>& listed_pair_ids) {
  TWINFER_ASSIGN_OR_RETURN(auto documents, spool.get_documents().list_documents(kCanaryDocumentKind));
  if (parse_verdicts(documents).contains(pair_id)) {
    const std::string count_key = fmt::format("{}{}", kCountKeyPrefix, pair_id);
    const uint64_t count = parse_count(documents[count_key]) + 1;
    return spool.get_database().run_write([&](Transaction& transaction) {
      DocumentStore::store_document(transaction, kCanaryDocumentKind, std::to_string(pair_id), kReadmission);
      DocumentStore::store_document(transaction, kCanaryDocumentKind, count_key, std::to_string(count));
      return Status();
    });
  }
  if (!listed_pair_ids.contains(pair_id)) {
    return make_error(ErrorCode::kNotFound, "the cluster has no pair {}", pair_id);
  }
  TWINFER_ASSIGN_OR_RETURN(const RestoreMark restore_mark, spool.get_documents().read_restore_mark());
  const std::string check_key = fmt::format("{}{}", kCheckKeyPrefix, pair_id);
  if (restore_mark == RestoreMark() || documents[check_key] == format_mark(restore_mark)) {
    return make_error(ErrorCode::kNotFound, "pair {} has no canary verdict", pair_id);
  }
  return spool.get_documents().put_document(kCanaryDocumentKind, check_key, format_mark(restore_mark));
}

std::vector<std::filesystem::path> list_verdict_copy_files(const std::filesystem::path& tombstone_file,
                                                           const std::filesystem::path& cache_directory) {
  std::vector<std::filesystem::path> files = {tombstone_file.string() + ".verdicts"};
  if (!cache_directory.empty()) {
    files.push_back(cache_directory / kCopyFileName);
  }
  return files;
}

CanaryService::CanaryService(EventLoop& loop, Executor& disk_executor, client::Client& client,
                             std::shared_ptr<Spool> spool, prometheus::Registry& metrics, double canary_fraction,
                             const std::vector<std::filesystem::path>& copy_files)
    : loop_(loop),
      disk_executor_(disk_executor),
      spool_(std::move(spool)),
      monitor_(loop, client, canary_fraction,
               [this](PairId pair_id) {
                 unsaved_pair_ids_.insert(pair_id);
                 update_metrics();
                 save_verdict_copies();
               }),
      sent_canaries_(prometheus::BuildCounter()
                         .Name("twinfer_gateway_canaries_total")
                         .Help("Canaries sent")
                         .Register(metrics)
                         .Add({})),
      verdict_family_(prometheus::BuildGauge()
                          .Name("twinfer_gateway_canary_verdict")
                          .Help("1 for each pair that failed a canary and is not readmitted")
                          .Register(metrics)) {
  for (const std::filesystem::path& file : copy_files) {
    copies_.push_back({file});
  }
}

Status CanaryService::start_synchronization() {
  TWINFER_ASSIGN_OR_RETURN(const Documents documents, spool_->get_documents().list_documents(kCanaryDocumentKind));
  for (VerdictCopy& copy : copies_) {
    adopt_verdict_copy(copy, documents);
  }
  adopt_documents(documents);
  TWINFER_ASSIGN_OR_RETURN(const RestoreMark restore_mark, spool_->get_documents().read_restore_mark());
  adopt_restore_mark(restore_mark, documents);
  synchronize_verdicts();
  TWINFER_ASSIGN_OR_RETURN(saved_baselines_, spool_->get_documents().list_documents(kBaselineDocumentKind));
  monitor_.restore_baselines(parse_baselines(saved_baselines_));
  save_baselines();
  return {};
}

void CanaryService::adopt_verdict_copy(VerdictCopy& copy, const Documents& documents) {
  if (std::error_code error; !std::filesystem::exists(copy.file, error)) {
    return;
  }
  const Result<std::string> contents = read_file(copy.file, kMaxCopyBytes);
  if (!contents.is_ok()) {
    spdlog::error("cannot read the copy of the canary verdicts: {}", contents.get_error().message);
    return;
  }
  copy.saved_contents = *contents;
  Documents verdicts;
  for (const auto line : absl::StrSplit(*contents, '\n')) {
    std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 2));
    fields.resize(3);
    const auto count = documents.find(fmt::format("{}{}", kCountKeyPrefix, fields[0]));
    if (count == documents.end() || parse_count(count->second) <= parse_count(fields[1])) {
      verdicts[fields[0]] = fields[2];
    }
  }
  const Verdicts stored_verdicts = parse_verdicts(documents);
  for (const auto& [pair_id, verdict] : parse_verdicts(verdicts)) {
    monitor_.add_verdict(pair_id, verdict);
    if (!stored_verdicts.contains(pair_id)) {
      unsaved_pair_ids_.insert(pair_id);
    }
  }
}

void CanaryService::save_verdict_copies() {
  std::string contents;
  for (const auto& [pair_id, verdict] : monitor_.get_verdicts()) {
    contents += fmt::format("{} {} {}\n", pair_id, readmission_counts_[pair_id], format_verdict(verdict));
  }
  for (VerdictCopy& copy : copies_) {
    if (contents != copy.saved_contents && !std::exchange(copy.is_saving, true)) {
      save_verdict_copy(copy, contents);
    }
  }
}

void CanaryService::save_verdict_copy(VerdictCopy& copy, const std::string& contents) {
  run_in_background(
      disk_executor_, 0, loop_, [file = copy.file, contents] { return write_file_durably(file, contents); },
      lifetime_.bind_callback([&copy, contents](const Status& status) {
        copy.is_saving = false;
        if (status.is_ok()) {
          copy.saved_contents = contents;
        } else if (!copy.has_failed) {
          spdlog::error("cannot keep a copy of the canary verdicts, retrying: {}", status.get_error().message);
        }
        copy.has_failed = !status.is_ok();
      }));
}

void CanaryService::adopt_restore_mark(const RestoreMark& restore_mark, const Documents& documents) {
  if (restore_mark == RestoreMark()) {
    return;
  }
  const std::set<PairId> previous_ids = std::exchange(saved_checked_pair_ids_, {});
  // A downtime alone requires no comparison, since an outage is far more likely than a snapshot.
  std::set<PairId> compared_ids;
  for (const auto& [pair_id, mark] : select_documents(documents, kCheckKeyPrefix)) {
    if (mark == format_mark(restore_mark)) {
      saved_checked_pair_ids_.insert(pair_id);
    }
    if (mark.substr(0, mark.find(kDowntimeSeparator)) == restore_mark.restore) {
      compared_ids.insert(pair_id);
    }
  }
  const bool is_new_restore = std::exchange(restore_mark_, restore_mark) != restore_mark;
  if (is_new_restore) {
    monitor_.require_first_checks(/*needs_comparison=*/!restore_mark.restore.empty(), std::move(compared_ids));
  }
  for (const PairId pair_id : saved_checked_pair_ids_) {
    if (is_new_restore || !previous_ids.contains(pair_id)) {
      monitor_.mark_checked(pair_id);
    }
  }
}

void CanaryService::save_baselines() {
  Documents changes;
  for (const auto& [key, baseline] : monitor_.list_baselines()) {
    std::string value = fmt::format("{}{}", model::view_as_text(baseline.result), fmt::join(baseline.pair_ids, " "));
    if (value != saved_baselines_[key]) {
      changes.emplace(key, std::move(value));
    }
  }
  const auto schedule_round = [this] {
    loop_.post_after(kSynchronizationInterval, lifetime_.bind_callback([this] { save_baselines(); }));
  };
  if (changes.empty()) {
    schedule_round();
    return;
  }
  run_in_background(
      disk_executor_, 0, loop_,
      [spool = spool_, changes] { return spool->get_documents().update_documents(kBaselineDocumentKind, changes); },
      lifetime_.bind_callback([this, changes, schedule_round](const Result<Documents>& documents) {
        for (const auto& [key, value] : documents.is_ok() ? changes : Documents()) {
          saved_baselines_[key] = value;
        }
        schedule_round();
      }));
}

void CanaryService::adopt_documents(const Documents& documents) {
  std::map<PairId, uint64_t> previous_counts = std::exchange(readmission_counts_, {});
  for (const auto& [pair_id, count] : select_documents(documents, kCountKeyPrefix)) {
    readmission_counts_[pair_id] = parse_count(count);
  }
  Verdicts stored_verdicts = parse_verdicts(documents);
  for (const auto& [pair_id, verdict] : stored_verdicts) {
    monitor_.add_verdict(pair_id, verdict);
  }
  for (const Verdicts verdicts = monitor_.get_verdicts(); const auto& [pair_id, verdict] : verdicts) {
    const auto document = documents.find(std::to_string(pair_id));
    if (document != documents.end() && document->second == kReadmission && !unsaved_pair_ids_.contains(pair_id) &&
        readmission_counts_[pair_id] > previous_counts[pair_id]) {
      monitor_.readmit_pair(pair_id);
    } else if (!stored_verdicts.contains(pair_id) || stored_verdicts[pair_id].verdict < verdict.verdict) {
      unsaved_pair_ids_.insert(pair_id);
    }
  }
}

void CanaryService::synchronize_verdicts() {
  update_metrics();
  save_verdict_copies();
  const std::set<PairId> pair_ids = std::exchange(unsaved_pair_ids_, {});
  Documents changes;
  for (const PairId pair_id : pair_ids) {
    changes[std::to_string(pair_id)] = format_verdict(monitor_.get_verdicts().at(pair_id));
  }
  for (const PairId pair_id : monitor_.get_checked_pairs().value_or(std::set<PairId>())) {
    if (!saved_checked_pair_ids_.contains(pair_id)) {
      changes[fmt::format("{}{}", kCheckKeyPrefix, pair_id)] = format_mark(restore_mark_);
    }
  }
  using Contents = std::pair<Documents, RestoreMark>;
  run_in_background(
      disk_executor_, 0, loop_,
      [spool = spool_, changes]() -> Result<Contents> {
        TWINFER_ASSIGN_OR_RETURN(Documents documents,
                                 spool->get_documents().update_documents(kCanaryDocumentKind, changes));
        TWINFER_ASSIGN_OR_RETURN(RestoreMark restore_mark, spool->get_documents().read_restore_mark());
        return Contents(std::move(documents), std::move(restore_mark));
      },
      lifetime_.bind_callback([this, pair_ids](const Result<Contents>& contents) {
        if (contents.is_ok()) {
          adopt_documents(contents->first);
          adopt_restore_mark(contents->second, contents->first);
        } else {
          unsaved_pair_ids_.insert(pair_ids.begin(), pair_ids.end());
        }
        loop_.post_after(kSynchronizationInterval, lifetime_.bind_callback([this] { synchronize_verdicts(); }));
      }));
}

void CanaryService::update_metrics() {
  sent_canaries_.Increment(static_cast<double>(monitor_.get_sent_count()) - sent_canaries_.Value());
  std::set<prometheus::Gauge*> gauges;
  for (const auto& [pair_id, verdict] : monitor_.get_verdicts()) {
    gauges.insert(&verdict_family_.Add({{"pair", std::to_string(pair_id)},
                                        {"version", verdict.version_id.to_hex()},
                                        {"verdict", get_name(verdict.verdict)}},
                                       1));
  }
  for (prometheus::Gauge* gauge : std::exchange(verdict_gauges_, gauges)) {
    if (!gauges.contains(gauge)) {
      verdict_family_.Remove(gauge);
    }
  }
}

}  // namespace twinfer::gateway
