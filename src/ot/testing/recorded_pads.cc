#include "ot/testing/recorded_pads.h"

namespace twinfer::ot::testing {

size_t RecordedPads::count_invalid_ots() const {
  size_t invalid_count = 0;
  for (size_t batch_index = 0; batch_index < sent.size(); ++batch_index) {
    const auto& sender_pads = sent[batch_index].value().pads;
    const PadBatch& receiver = received[batch_index].value();
    for (size_t index = 0; index < get_word_count(batch_index) * kBatchOtCount; ++index) {
      invalid_count += receiver.pads[0][index] != sender_pads.at(receiver.choices[index % kBatchOtCount])[index] ||
                       sender_pads[0][index] == sender_pads[1][index];
    }
  }
  return invalid_count;
}

bool RecordedPads::insert_batches(std::set<BatchWords>& seen) const {
  const size_t expected_size = seen.size() + 3 * sent.size();
  for (size_t index = 0; index < sent.size(); ++index) {
    for (const auto& pads : sent[index].value().pads) {
      BatchWords words;
      std::copy_n(pads.begin(), words.size(), words.begin());
      seen.insert(words);
    }
    seen.insert(received[index].value().choices);
  }
  return seen.size() == expected_size;
}

PadSink RecordedPads::create_sink(std::vector<std::optional<PadBatch>>& batches) {
  const auto store_batch = [&batches](size_t batch_index, const PadBatch& batch) {
    TWINFER_CHECK(!batches.at(batch_index).has_value());
    batches[batch_index] = batch;
  };
  return {store_batch, get_word_count};
}

}  // namespace twinfer::ot::testing
