#include "ot/known_answer.h"

#include <numeric>

namespace twinfer::ot {
namespace {

// Holds one message at a time.
class LocalChannel {
 public:
  explicit LocalChannel(const MessageHook& on_message) : on_message_(on_message) {}

  MutableBytes create_message(size_t byte_count) {
    message_.assign(byte_count, 0);
    return message_;
  }
  std::vector<uint8_t> take_message(MessageKind kind) {
    on_message_(kind, message_counts_[static_cast<size_t>(kind)]++, message_);
    return std::move(message_);
  }

 private:
  const MessageHook& on_message_;
  std::vector<uint8_t> message_;
  std::array<size_t, static_cast<size_t>(MessageKind::kAnswer) + 1> message_counts_{};
};

}  // namespace

Result<BasePair> run_local_bootstrap(const Parameters& parameters, const Context& context, const Seed& sender_seed,
                                     const Seed& receiver_seed, const MessageHook& on_message) {
  BootstrapSender sender(parameters, context, sender_seed);
  BootstrapReceiver receiver(parameters, context, receiver_seed);
  LocalChannel channel(on_message);
  for (size_t ot_index = 0; ot_index < kBaseOtCount; ++ot_index) {
    sender.write_request(ot_index, channel.create_message(sizeof(PointPair)));
    TWINFER_RETURN_IF_ERROR(receiver.read_request(ot_index, channel.take_message(MessageKind::kRequest)));
  }
  receiver.write_offer(channel.create_message(sizeof(Point)));
  const std::vector<uint8_t> offer = channel.take_message(MessageKind::kOffer);
  for (size_t ot_index = 0; ot_index < kBaseOtCount; ++ot_index) {
    TWINFER_RETURN_IF_ERROR(sender.read_offer(ot_index, offer));
  }
  for (size_t chunk_index = 0; chunk_index < get_chunk_count(parameters); ++chunk_index) {
    receiver.write_chunk(chunk_index, channel.create_message(get_chunk_message_bytes(parameters, chunk_index)));
    TWINFER_RETURN_IF_ERROR(sender.read_chunk(chunk_index, channel.take_message(MessageKind::kChunk)));
  }
  sender.write_challenge(channel.create_message(sizeof(Block)));
  TWINFER_RETURN_IF_ERROR(receiver.read_challenge(channel.take_message(MessageKind::kChallenge)));
  for (size_t chunk_index = 0; chunk_index < get_chunk_count(parameters); ++chunk_index) {
    sender.finish_chunk(chunk_index);
    receiver.finish_chunk(chunk_index);
  }
  receiver.write_response(channel.create_message(sizeof(BootstrapResponse)));
  TWINFER_RETURN_IF_ERROR(sender.verify_response(channel.take_message(MessageKind::kResponse)));
  return BasePair{sender.take_base(), receiver.take_base()};
}

Result<BasePair> run_local_extension(BasePair bases, size_t batch_count, const Seed& seed, const PadSink& sender_sink,
                                     const PadSink& receiver_sink, const MessageHook& on_message) {
  const Parameters& parameters = *bases.sender.parameters;
  ExtensionSender sender(bases.sender, batch_count, seed);
  ExtensionReceiver receiver(bases.receiver, batch_count);
  LocalChannel channel(on_message);
  const std::vector<size_t> segment_counts = get_segment_counts(parameters, batch_count);
  for (size_t iteration_index = 0; iteration_index < segment_counts.size(); ++iteration_index) {
    for (size_t index = 0; index < segment_counts[iteration_index]; ++index) {
      sender.write_segment(iteration_index, index, channel.create_message(get_segment_message_bytes(parameters)),
                           sender_sink);
      TWINFER_RETURN_IF_ERROR(
          receiver.read_segment(iteration_index, index, channel.take_message(MessageKind::kSegment), receiver_sink));
    }
  }
  receiver.write_query(
      channel.create_message(std::reduce(segment_counts.begin(), segment_counts.end()) * sizeof(Block)));
  const std::vector<uint8_t> query = channel.take_message(MessageKind::kQuery);
  TWINFER_RETURN_IF_ERROR(sender.answer_query(query, channel.create_message(sizeof(Digest))));
  TWINFER_RETURN_IF_ERROR(receiver.verify_answer(channel.take_message(MessageKind::kAnswer)));
  return bases;
}

Digest compute_known_answer(const Parameters& parameters) {
  Parameters reduced = parameters;
  reduced.log_dimension = 5;
  reduced.groups_per_segment = 2;
  reduced.max_segment_count = 2;
  Digest digest = compute_parameter_id(parameters);
  const Context context = create_context(reduced, Party::kLeader, digest, {});
  const auto add_bytes = [&](Bytes bytes) { digest = hash_parts({get_bytes(digest), bytes}); };
  const MessageHook add_message = [&](MessageKind, size_t, Bytes message) { add_bytes(message); };
  Result<BasePair> bases = run_local_bootstrap(reduced, context, {{1}}, {{2}}, add_message);
  // Two iterations, so that the digest covers a refilled base.
  const size_t batch_count = 4 * reduced.get_batches_per_group();
  const auto add_pads = [&](const PadBatch& batch, size_t choice) {
    add_bytes(get_bytes(batch.pads[choice]).first(batch.get_pads(choice).size_bytes()));
  };
  const auto get_word_count = [](size_t batch_index) { return 1 + batch_index % kMaxPadWordCount; };
  const PadSink sender_sink{[&](size_t, const PadBatch& batch) {
                              add_pads(batch, 0);
                              add_pads(batch, 1);
                            },
                            get_word_count};
  const PadSink receiver_sink{[&](size_t, const PadBatch& batch) {
                                add_pads(batch, 0);
                                add_bytes(get_bytes(batch.choices));
                              },
                              get_word_count};
  bases = run_local_extension(*std::move(bases), batch_count, {{3}}, sender_sink, receiver_sink, add_message);
  TWINFER_CHECK(bases.is_ok());
  return digest;
}

}  // namespace twinfer::ot
