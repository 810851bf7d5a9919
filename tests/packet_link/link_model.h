// One direction of a wide-area link: a drop-tail queue, a fixed rate, independent loss and a fixed delay. No I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <random>

#include "base/event_loop.h"

namespace twinfer::packet_link {

struct LinkOptions {
  Duration delay{};  // One way.
  double bandwidth_mbit_s = 0;
  Duration max_queue_delay{};
  double loss_probability = 0;
  uint64_t seed = 0;
};

struct LinkCounters {
  uint64_t offered_count = 0;
  uint64_t overflow_count = 0;  // Dropped at the full queue.
  uint64_t lost_count = 0;      // Transmitted, and then lost at random.
};

class LinkModel {
 public:
  explicit LinkModel(const LinkOptions& options)
      : options_(options), generator_(options.seed), loss_(options.loss_probability) {}

  // Returns the time at which the packet's last bit arrives, or nothing if it is dropped. Times have any one epoch.
  std::optional<Duration> transmit_packet(Duration send_time, size_t byte_count) {
    ++counters_.offered_count;
    if (idle_time_ - send_time > options_.max_queue_delay) {
      ++counters_.overflow_count;
      return std::nullopt;
    }
    idle_time_ = std::max(idle_time_, send_time) + from_seconds(8e-6 * byte_count / options_.bandwidth_mbit_s);
    if (loss_(generator_)) {
      ++counters_.lost_count;
      return std::nullopt;
    }
    return idle_time_ + options_.delay;
  }

  const LinkCounters& get_counters() const { return counters_; }

 private:
  LinkOptions options_;
  std::mt19937_64 generator_;
  std::bernoulli_distribution loss_;
  Duration idle_time_{};  // When the queue will be empty.
  LinkCounters counters_;
};

}  // namespace twinfer::packet_link
