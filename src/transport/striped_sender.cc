#include "transport/striped_sender.h"

#include <algorithm>
#include <bit>

namespace twinfer::transport {
namespace {

using namespace std::chrono_literals;

// A message occupies the link for about this long, within the two sizes.
constexpr double kMessageDurationS = 0.5e-3;
constexpr double kMinPacedPayloadBytes = 8 << 10;
constexpr double kMaxPacedPayloadBytes = 256 << 10;
// A message is sent this long before the link is free, so that a late timer leaves no gap. With one message, that must
// fit the path's queue. A foreground message waits for the background messages ahead of it.
constexpr Duration kForegroundLeadTime = 1ms;
constexpr Duration kBackgroundLeadTime = 500us;
// Without pacing, messages beyond this wait in the caller, where an urgent one can still overtake them.
constexpr size_t kMaxQueuedBytes = 1 << 20;
// The time for which a connection's state is used without reading it again.
constexpr Duration kStateLifetime = 1ms;
// A pause of this length ends a connection's burst and a parity group.
constexpr Duration kBurstGap = 1ms;
constexpr size_t kParityMemberCount = 12;
constexpr size_t kParityPayloadBytes = 16 << 10;
// Parity starts when this many of the last 32 blocks had a loss, which is the mean at 0.05%, and ends at that for
// 0.025%. A burst of losses, which parity cannot repair, counts once.
constexpr int kParityStartBlockCount = 20;
constexpr int kParityEndBlockCount = 12;
constexpr uint32_t kBlockSegmentCount = 2000;
// Linux shrinks the window of a connection that was idle for 200 ms or more. It also sizes its offloaded packets by the
// window, so small windows cost CPU time.
constexpr Duration kActiveKeepAliveInterval = 160ms;
constexpr Duration kActiveDuration = 3s;
constexpr size_t kRecordBytes = 16 << 10;

size_t divide_rounding_up(size_t dividend, size_t divisor) { return (dividend + divisor - 1) / divisor; }

size_t get_record_overhead_bytes(const PathState& state, size_t payload_bytes) {
  return state.record_overhead_bytes * (1 + divide_rounding_up(payload_bytes, kRecordBytes));
}

}  // namespace

StripedSender::StripedSender(EventLoop& loop, const Options& options, Callback<void()> on_writable)
    : loop_(loop),
      options_(options),
      paths_(options.connection_count),
      rate_controller_(options.link_bytes_per_s, loop.get_time()),
      writable_timer_(loop, std::move(on_writable)),
      burst_timer_(loop, [this] { finish_bursts(); }) {}

void StripedSender::attach_connection(size_t index, Connection& connection) {
  connection.configure_path();
  paths_[index] = {.connection = &connection, .send_time = loop_.get_time()};
}

void StripedSender::detach_connections() {
  if (parity_encoder_.get_member_count() > 0) {
    send_parity_message();
  }
  selected_path_ = nullptr;
  unprobed_paths_.clear();
  std::ranges::fill(paths_, Path());
}

void StripedSender::read_state(Path& path) {
  const PathState state = path.connection->read_path_state();
  path.read_time = loop_.get_time();
  if (state.counters.sent_bytes < path.state.counters.sent_bytes) {  // The socket has closed.
    path.state.free_segment_count = path.state.unacknowledged_bytes = 0;
    return;
  }
  statistics_.increase.add_increase(path.state.counters, state.counters);
  path.state = state;
}

size_t StripedSender::get_window_payload_bytes(const Path& path) const {
  const PathState& state = path.state;
  const size_t probe_segment_count = uses_parity_ || state.free_segment_count == 0 ? 0 : 1;
  const size_t window_bytes =
      std::min((state.free_segment_count - probe_segment_count) * state.segment_bytes, state.free_receive_bytes);
  const size_t overhead_bytes =
      options_.header_bytes + sizeof(ParityTag) + get_record_overhead_bytes(state, window_bytes);
  const size_t payload_bytes = window_bytes - std::min(window_bytes, overhead_bytes);
  const size_t unit_bytes = options_.payload_unit_bytes;
  const size_t rounded_bytes = payload_bytes - payload_bytes % unit_bytes;
  // TCP enlarges only a window that the sender fills, so an idle connection rounds up if it would leave segments
  // unused.
  const bool is_idle = state.free_segment_count > 0 && state.unacknowledged_segment_count == 0;
  const bool must_round_up = is_idle && (rounded_bytes == 0 || state.segment_bytes <= unit_bytes) &&
                             rounded_bytes + unit_bytes + overhead_bytes <= state.free_receive_bytes;
  return rounded_bytes + (must_round_up ? unit_bytes : 0);
}

size_t StripedSender::get_paced_payload_bytes() const {
  const double bytes_per_s = rate_controller_.get_bytes_per_s();
  const auto payload_bytes = static_cast<size_t>(
      bytes_per_s > 0 ? std::clamp(kMessageDurationS * bytes_per_s, kMinPacedPayloadBytes, kMaxPacedPayloadBytes)
                      : kMaxPacedPayloadBytes);
  return payload_bytes - payload_bytes % options_.payload_unit_bytes;
}

size_t StripedSender::get_max_payload_bytes() const {
  return std::min({get_window_payload_bytes(*selected_path_), get_paced_payload_bytes(),
                   uses_parity_ ? kParityPayloadBytes : SIZE_MAX});
}

// The kernel's state counts only the messages that have left the connection's queue.
StripedSender::Path* StripedSender::find_open_path(size_t payload_bytes) {
  const TimePoint now = loop_.get_time();
  for (size_t offset = 0; offset < paths_.size(); ++offset) {
    Path& path = paths_[uses_parity_ ? (last_path_index_ + 1 + offset) % paths_.size() : offset];
    if (path.connection == nullptr || now < path.retry_time || path.connection->get_queued_byte_count() > 0) {
      continue;
    }
    read_state(path);
    // A window that has only begun to open would split the traffic into ever smaller messages.
    if (get_window_payload_bytes(path) == 0 ||
        path.state.free_segment_count < path.state.unacknowledged_segment_count) {
      path.retry_time = now + kStateLifetime;
    } else if (get_window_payload_bytes(path) >= payload_bytes) {
      return &path;
    }
  }
  return nullptr;
}

bool StripedSender::select_path() {
  if (selected_path_ != nullptr) {
    if (loop_.get_time() - selected_path_->read_time >= kStateLifetime &&
        selected_path_->connection->get_queued_byte_count() == 0) {
      read_state(*selected_path_);
    }
    if (get_window_payload_bytes(*selected_path_) > 0) {
      return true;
    }
    selected_path_->retry_time = selected_path_->send_time + selected_path_->state.min_round_trip;
  }
  selected_path_ = find_open_path(options_.payload_unit_bytes);
  if (selected_path_ == nullptr) {
    writable_timer_.schedule_after(kStateLifetime);
  }
  return selected_path_ != nullptr;
}

size_t StripedSender::account_for_queued_bytes() {
  size_t queued_bytes = 0;
  size_t pending_bytes = 0;
  for (Path* path : unprobed_paths_) {
    const size_t byte_count = path->connection->get_queued_byte_count();
    queued_bytes += byte_count;
    // A socket takes its messages at once, and may have done so only now.
    pending_bytes += std::max(byte_count, path->unwritten_bytes);
    path->unwritten_bytes = std::min(byte_count, path->unwritten_bytes);
  }
  // Messages that the kernel takes late would otherwise reach the path's queue together with the next ones.
  drain_time_ = std::max(drain_time_, loop_.get_time() + get_transmission_time(pending_bytes));
  return queued_bytes;
}

bool StripedSender::can_send_message(bool is_background) {
  const size_t queued_bytes = account_for_queued_bytes();
  const Duration lead_time = is_background ? kBackgroundLeadTime : kForegroundLeadTime;
  return queued_bytes < kMaxQueuedBytes && get_transmission_time(queued_bytes) <= lead_time &&
         writable_timer_.check_or_schedule(drain_time_ - lead_time) && select_path();
}

Duration StripedSender::get_transmission_time(size_t byte_count) const {
  const double bytes_per_s = rate_controller_.get_bytes_per_s();
  return from_seconds(bytes_per_s > 0 ? static_cast<double>(byte_count) / bytes_per_s : 0);
}

void StripedSender::send_message(bool is_background, std::string header, Payload payload) {
  TWINFER_CHECK(selected_path_ != nullptr);
  if (uses_parity_ && !is_background) {
    parity_encoder_.add_member(header, payload.get_bytes());
    member_time_ = loop_.get_time();
  }
  send_on_path(*selected_path_, std::move(header), std::move(payload));
  if (uses_parity_) {
    selected_path_ = nullptr;
  }
  if (parity_encoder_.get_member_count() == kParityMemberCount) {
    send_parity_message();
  }
}

// The receiver keeps a group until its parity message arrives, so that is sent even if no window is open.
void StripedSender::send_parity_message() {
  Message parity = parity_encoder_.take_parity_message();
  statistics_.parity_bytes += parity.header.size() + parity.payload.size();
  Path* path = find_open_path(parity.payload.size());
  send_on_path(path != nullptr ? *path : paths_[last_path_index_], std::move(parity.header), std::move(parity.payload));
  selected_path_ = nullptr;
}

void StripedSender::send_on_path(Path& path, std::string header, Payload payload) {
  PathState& state = path.state;
  const size_t payload_bytes = payload.get_bytes().size();
  const size_t stream_bytes = header.size() + payload_bytes + get_record_overhead_bytes(state, payload_bytes);
  const size_t segment_count = divide_rounding_up(stream_bytes, state.segment_bytes);
  state.free_segment_count -= std::min(state.free_segment_count, segment_count);
  state.free_receive_bytes -= std::min(state.free_receive_bytes, stream_bytes);
  state.unacknowledged_segment_count += segment_count;
  path.send_time = loop_.get_time();
  drain_time_ = std::max(drain_time_, path.send_time) +
                get_transmission_time(stream_bytes + segment_count * state.segment_overhead_bytes);
  if (!header.empty()) {
    last_path_index_ = &path - paths_.data();
    if (options_.retransmission_buffer != nullptr) {
      options_.retransmission_buffer->add_message(last_path_index_, header, payload);
    }
    path.unwritten_bytes += state.counters.sent_bytes > 0 ? header.size() + payload_bytes : 0;
    path.active_end_time = uses_parity_ ? path.send_time : path.send_time + kActiveDuration;
    if (std::ranges::find(unprobed_paths_, &path) == unprobed_paths_.end()) {
      unprobed_paths_.push_back(&path);
      burst_timer_.schedule_after(kBurstGap);
    }
  }
  path.connection->send_serialized(std::move(header), std::move(payload));
}

// TCP detects a loss within a round trip only if a later segment arrives. Otherwise it waits for at least 200 ms. So an
// empty message follows each burst, as a loss probe, unless parity repairs the loss.
void StripedSender::finish_bursts() {
  const TimePoint now = loop_.get_time();
  if (parity_encoder_.get_member_count() > 0 && now - member_time_ >= kBurstGap) {
    send_parity_message();
  }
  std::erase_if(unprobed_paths_, [&](Path* path) {
    const bool is_due = now - path->send_time >= kBurstGap && path->unwritten_bytes == 0 &&
                        path->connection->get_queued_byte_count() == 0;
    if (is_due && !uses_parity_) {
      send_on_path(*path, {}, {});
    }
    return is_due;
  });
  if (!unprobed_paths_.empty()) {
    burst_timer_.schedule_after(kBurstGap);
  }
}

void StripedSender::update_loss(const PathCounters& increase) {
  lossy_block_mask_ |= increase.retransmitted_segment_count > 0 ? 1 : 0;
  block_segment_count_ += increase.sent_segment_count;
  if (block_segment_count_ >= kBlockSegmentCount) {
    uses_parity_ = std::popcount(lossy_block_mask_) >= (uses_parity_ ? kParityEndBlockCount : kParityStartBlockCount);
    lossy_block_mask_ <<= std::min(block_segment_count_ / kBlockSegmentCount, 31U);
    block_segment_count_ %= kBlockSegmentCount;
  }
}

StripedSender::Statistics StripedSender::update_paths(Duration keep_alive_interval) {
  const TimePoint now = loop_.get_time();
  for (Path& path : paths_) {
    if (path.connection == nullptr || path.connection->get_queued_byte_count() > 0) {
      continue;
    }
    if (path.state.unacknowledged_segment_count > 0) {
      read_state(path);
    }
    if (now - path.send_time > (now < path.active_end_time ? kActiveKeepAliveInterval : keep_alive_interval)) {
      send_on_path(path, {}, {});
    }
  }
  size_t unacknowledged_bytes = 0;
  for (const Path& path : paths_) {
    unacknowledged_bytes += path.state.unacknowledged_bytes;
  }
  // The first connection has the most samples that are not delayed acknowledgements.
  const PathState& first_state = paths_.front().state;
  rate_controller_.add_sample(now, statistics_.increase, unacknowledged_bytes, first_state.round_trip,
                              first_state.min_round_trip);
  update_loss(statistics_.increase);
  statistics_.round_trip = first_state.round_trip;
  statistics_.pacing_bytes_per_s = rate_controller_.get_bytes_per_s();
  return std::exchange(statistics_, {});
}

}  // namespace twinfer::transport
