// Keeps both sides' OTs of one direction, for comparison.
#pragma once

#include <set>

#include "ot/extension.h"

namespace twinfer::ot::testing {

struct RecordedPads {
  explicit RecordedPads(size_t batch_count) : sent(batch_count), received(batch_count) {}
  RecordedPads(const RecordedPads&) = delete;

  // Every width of a pad occurs.
  static size_t get_word_count(size_t batch_index) { return 1 + batch_index % kMaxPadWordCount; }

  // Words of received pads that are not the chosen pad's, or equal in both pads. Requires that all are stored.
  size_t count_invalid_ots() const;
  // Adds the first words of the sender's pads and the choices of each batch to `seen`. Returns false if it
  // had any of them.
  bool insert_batches(std::set<BatchWords>& seen) const;

  std::vector<std::optional<PadBatch>> sent;
  std::vector<std::optional<PadBatch>> received;
  // Each takes a batch only once.
  const PadSink store_sender_batch = create_sink(sent);
  const PadSink store_receiver_batch = create_sink(received);

 private:
  static PadSink create_sink(std::vector<std::optional<PadBatch>>& batches);
};

}  // namespace twinfer::ot::testing
