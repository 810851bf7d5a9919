#include "server/usage_recorder.h"

#include <spdlog/spdlog.h>

namespace twinfer::server {

UsageRecorder::UsageRecorder(EventLoop& loop, Executor& executor, std::shared_ptr<usage::CounterStore> store,
                             Party party, uint32_t pair_id)
    : loop_(loop),
      executor_(executor),
      store_(std::move(store)),
      attempt_counters_(party == Party::kLeader ? wire::UsageCounter::SOURCE_PARTY0 : wire::UsageCounter::SOURCE_PARTY1,
                        pair_id) {}

UsageRecorder::~UsageRecorder() {
  if (const Status status = store_ ? store_->merge_counters(list_unwritten_counters(), model_owners_) : Status();
      !status.is_ok()) {
    spdlog::error("cannot write the last usage counts: {}", status.get_error().message);
  }
}

void UsageRecorder::set_model_owners(const usage::ModelOwners& owners) {
  if (store_ != nullptr && owners != model_owners_) {
    model_owners_ = owners;
    schedule_write();
  }
}

void UsageRecorder::count_attempt(const std::string& hospital_name, const std::string& model_name,
                                  ModelVersionId version_id, AttemptId attempt_id) {
  add_counter(attempt_counters_.increment_counter(
      {usage::get_current_day(), hospital_name, model_name, version_id.to_bytes()}, attempt_id));
}

Status UsageRecorder::add_client_counter(const std::string& hospital_name, wire::UsageCounter counter) {
  counter.DiscardUnknownFields();
  counter.set_hospital_name(hospital_name);
  counter.set_source(wire::UsageCounter::SOURCE_CLIENT);
  if (const Status status = usage::validate_counter(counter); !status.is_ok()) {
    return add_context(status.get_error(), "invalid usage counter");
  }
  const uint32_t current_day = usage::get_current_day();
  if (counter.day() >= current_day - usage::kRetainedDayCount && counter.day() <= current_day + 1 &&
      queued_counters_[hospital_name].get_size() < kMaxUnwrittenCounterCount) {
    add_counter(counter);
  }
  return {};
}

void UsageRecorder::read_page(const wire::UsageQuery& query, uint64_t view_digest,
                              Callback<void(Result<wire::UsagePage>)> on_done) {
  run_in_background(
      executor_, 0, loop_,
      [store = store_, counters = list_unwritten_counters(), owners = model_owners_, query,
       view_digest]() -> Result<wire::UsagePage> {
        if (store == nullptr) {
          return wire::UsagePage();
        }
        TWINFER_RETURN_IF_ERROR(store->merge_counters(counters, owners));
        return store->read_page(query, view_digest);
      },
      std::move(on_done));
}

void UsageRecorder::add_counter(const wire::UsageCounter& counter) {
  if (store_ != nullptr) {
    queued_counters_[counter.hospital_name()].merge_counter(counter);
    schedule_write();
  }
}

std::vector<wire::UsageCounter> UsageRecorder::list_unwritten_counters() const {
  std::vector<wire::UsageCounter> counters = submitted_counters_;
  for (const auto& [hospital_name, queued] : queued_counters_) {
    std::ranges::move(queued.list_counters(), std::back_inserter(counters));
  }
  return counters;
}

void UsageRecorder::schedule_write() {
  if (!std::exchange(is_write_scheduled_, true)) {
    loop_.post_after(kWriteDelay, lifetime_.bind_callback([this] { write_counters(); }));
  }
}

void UsageRecorder::write_counters() {
  submitted_counters_ = list_unwritten_counters();
  queued_counters_.clear();
  run_in_background(
      executor_, 0, loop_,
      [store = store_, counters = submitted_counters_, owners = model_owners_] {
        return store->merge_counters(counters, owners);
      },
      lifetime_.bind_callback([this, owners = model_owners_](const Status& status) {
        const std::vector<wire::UsageCounter> counters = std::exchange(submitted_counters_, {});
        if (!status.is_ok()) {
          std::ranges::for_each(counters, [this](const wire::UsageCounter& counter) { add_counter(counter); });
        }
        if (!std::exchange(has_write_failed_, !status.is_ok()) && !status.is_ok()) {
          spdlog::error("cannot write the usage counts, retrying: {}", status.get_error().message);
        }
        is_write_scheduled_ = false;
        if (!queued_counters_.empty() || owners != model_owners_) {
          schedule_write();
        }
      }));
}

}  // namespace twinfer::server
