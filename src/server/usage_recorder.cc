#include "server/usage_recorder.h"

#include <spdlog/spdlog.h>

namespace twinfer::server {

UsageRecorder::UsageRecorder(EventLoop& loop, Executor& executor, RandomSource& random,
                             std::shared_ptr<usage::CounterStore> store, Party party, uint32_t pair_id)
    : loop_(loop),
      executor_(executor),
      store_(std::move(store)),
      process_id_(store_ == nullptr ? 0 : random.generate_uint64() | 1),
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
                                  ModelVersionId version_id, AttemptId attempt_id, Task send_output) {
  add_counter(attempt_counters_.increment_counter(
      {usage::get_current_day(), hospital_name, model_name, version_id.to_bytes()}, attempt_id));
  if (store_ == nullptr) {
    send_output();
    return;
  }
  waiting_outputs_.push_back({request_write(), loop_.get_time() + kCountTimeout, std::move(send_output)});
  loop_.post_after(kCountTimeout, lifetime_.bind_callback([this] { send_due_outputs(); }));
  if (has_write_failed_) {
    send_due_outputs();
  } else if (!is_writing_) {
    // As a task of its own, so that the scans of a batch share one write.
    write_timer_.cancel_callbacks();
    loop_.post(write_timer_.bind_callback([this] { write_counters(); }));
  }
}

void UsageRecorder::send_due_outputs() {
  while (!waiting_outputs_.empty() && (has_write_failed_ || waiting_outputs_.front().write_count <= write_count_ ||
                                       waiting_outputs_.front().deadline <= loop_.get_time())) {
    Task send_output = std::move(waiting_outputs_.front().send_output);
    waiting_outputs_.pop_front();
    send_output();
  }
}

Status UsageRecorder::add_client_counter(const std::string& hospital_name, wire::UsageCounter counter) {
  counter.DiscardUnknownFields();
  counter.set_hospital_name(hospital_name);
  counter.set_source(wire::UsageCounter::SOURCE_CLIENT);
  if (const Status status = usage::validate_counter(counter); !status.is_ok()) {
    return add_context(status.get_error(), "invalid usage counter");
  }
  const uint32_t current_day = usage::get_current_day();
  if (store_ != nullptr && counter.day() >= current_day - usage::kRetainedDayCount &&
      counter.day() <= current_day + 1 && queued_counters_[hospital_name].get_size() < kMaxUnwrittenCounterCount) {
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

uint64_t UsageRecorder::request_write() {
  // A running write lacks the queued counters.
  requested_write_count_ = write_count_ + (is_writing_ ? 1 : 0) + (queued_counters_.empty() ? 0 : 1);
  if (write_count_ < requested_write_count_) {
    schedule_write();
  }
  return requested_write_count_;
}

void UsageRecorder::read_changes(const wire::UsageCursor& cursor, Callback<void(wire::UsageChanges)> on_done) {
  run_in_background(
      executor_, 0, loop_,
      [store = store_, cursor, process_id = process_id_] {
        if (store != nullptr) {
          if (Result<wire::UsageChanges> changes = store->read_changes(cursor, process_id); changes.is_ok()) {
            return *std::move(changes);
          }
        }
        wire::UsageChanges changes;
        *changes.mutable_next_cursor() = cursor;
        return changes;
      },
      std::move(on_done));
}

void UsageRecorder::merge_changes(const std::string& source_name, const wire::UsageChanges& changes,
                                  Task request_next_page) {
  run_in_background(
      executor_, 0, loop_,
      [store = store_, counters = std::vector(changes.counters().begin(), changes.counters().end())] {
        return counters.empty() ? Status() : store->merge_copies(counters);
      },
      lifetime_.bind_callback([this, source_name, cursor = changes.next_cursor(), has_more = changes.has_more(),
                               request_next_page = std::move(request_next_page)](const Status& status) mutable {
        if (status.is_ok()) {
          cursors_[source_name] = cursor;
        } else {
          spdlog::warn("cannot store the usage counts of {}: {}", source_name, status.get_error().message);
        }
        loop_.post_after(status.is_ok() && has_more ? Duration::zero() : kCopyInterval, std::move(request_next_page));
      }));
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
    loop_.post_after(waiting_outputs_.empty() ? kWriteDelay : Duration::zero(),
                     write_timer_.bind_callback([this] { write_counters(); }));
  }
}

void UsageRecorder::write_counters() {
  submitted_counters_ = list_unwritten_counters();
  queued_counters_.clear();
  is_writing_ = true;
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
        write_count_ += status.is_ok() ? 1 : 0;
        is_writing_ = is_write_scheduled_ = false;
        send_due_outputs();
        if (write_count_ < requested_write_count_ || !queued_counters_.empty() || owners != model_owners_) {
          schedule_write();
        }
      }));
}

}  // namespace twinfer::server
