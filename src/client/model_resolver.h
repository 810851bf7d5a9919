// Maps model names to versions, and follows activations by polling one random connected server at a time.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/pair_pool.h"
#include "model/version.h"

namespace twinfer::client {

using VersionResult = Result<std::shared_ptr<const model::ModelVersion>>;
using VersionCallback = Callback<void(VersionResult)>;

class ModelResolver {
 public:
  static constexpr Duration kResolveTimeout = std::chrono::seconds(6);
  static constexpr Duration kPollInterval = std::chrono::milliseconds(500);

  ModelResolver(EventLoop& loop, RandomSource& random, const PairPool& pool)
      : loop_(loop), random_(random), pool_(pool) {}

  // Calls `on_done` once, within kResolveTimeout. kUnavailable means that no server can answer yet.
  void resolve_model(const std::string& name, std::optional<ModelVersionId> version_id, VersionCallback on_done);

  // Sends the queries that are due, and applies the timeouts. Called periodically.
  void advance_queries();
  void handle_answer(const wire::ModelAnswer& answer, Bytes description);

 private:
  // A model name, and the bytes of a version id or an empty string for the active version.
  using Query = std::pair<std::string, std::string>;

  struct Entry {
    std::shared_ptr<const model::ModelVersion> version;
    uint64_t activation_sequence = 0;
    std::vector<VersionCallback> callbacks;  // Empty once `version` is set.
    std::optional<Error> last_error;
    uint32_t error_count = 0;
    TimePoint creation_time;
    TimePoint last_use_time;
    TimePoint next_query_time;
  };

  void send_query(const Query& query, Entry& entry);
  void post_result(Entry& entry, const VersionResult& result);

  EventLoop& loop_;
  RandomSource& random_;
  const PairPool& pool_;
  std::map<Query, Entry> entries_;
  Lifetime lifetime_;
};

}  // namespace twinfer::client
