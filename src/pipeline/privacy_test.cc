// Records all that one server receives for a black scan, a white scan and one scan twice, and tests it for
// uniformity and repetition. The Detects* tests remove or reuse masks and expect the same checks to fail.
#include <gmock/gmock.h>

#include "model/testing/test_models.h"
#include "pipeline/testing/engine_pair.h"
#include "pipeline/testing/uniformity.h"
#include "protocol/weight_mask_stream.h"
#include "ring/bit_packing.h"

namespace twinfer::pipeline::testing {
namespace {

using ::testing::IsEmpty;
using ByteVector = std::vector<uint8_t>;

struct FlightId {
  FlowId flow;
  uint32_t gate_index = 0;
  uint32_t flight_index = 0;

  auto operator<=>(const FlightId&) const = default;
};

// Flight 0 opens `input_count` sums of `bit_count` bits in all, and later flights open by XOR.
struct Flight {
  unsigned bit_count = 0;
  unsigned input_count = 1;
  std::array<ByteVector, 2> messages;  // Indexed by sender. All tiles, in order.
};

std::string format_flight_id(const FlightId& id) {
  return fmt::format("{} gate {} flight {}", format_flow_id(id.flow), id.gate_index, id.flight_index);
}

RingArray unpack_message(const Flight& flight, size_t sender) {
  const unsigned ring_bits = flight.bit_count / flight.input_count;
  RingArray values(flight.messages[sender].size() * 8 / ring_bits);
  ring::unpack_bits(Buffer::copy_from(flight.messages[sender]), ring_bits, values);
  return values;
}

BitPlanes open_flight(const FlightId& id, const Flight& flight) {
  if (id.flight_index > 0) {
    return xor_planes(split_planes(flight.messages[0], flight.bit_count),
                      split_planes(flight.messages[1], flight.bit_count));
  }
  RingArray sum = unpack_message(flight, 0);
  std::ranges::transform(sum, unpack_message(flight, 1), sum.begin(), std::plus());
  BitPlanes planes;
  for (size_t input = 0; input < flight.input_count; ++input) {
    std::vector<uint32_t> values;
    for (size_t block = input; block < sum.size() / ring::kBlockElementCount; block += flight.input_count) {
      std::copy_n(&sum[block * ring::kBlockElementCount], ring::kBlockElementCount, std::back_inserter(values));
    }
    std::ranges::move(slice_ring_elements(values, flight.bit_count / flight.input_count), std::back_inserter(planes));
  }
  return planes;
}

// From the order of the elements to that of a gate's planes, where element 16 * j + lane is bit 32 * lane + j.
std::vector<uint64_t> reorder_by_lane(const std::vector<uint64_t>& plane) {
  std::vector<uint64_t> reordered(plane.size());
  for (size_t index = 0; index < plane.size() * 64; ++index) {
    const size_t element = index % ring::kBlockElementCount;
    const size_t bit_index = index - element + element % 16 * 32 + element / 16;
    reordered[bit_index / 64] |= (plane[index / 64] >> index % 64 & 1) << bit_index % 64;
  }
  return reordered;
}

// Turns the messages x_i - mask_i into x_i, as if the protocol had no mask in this flight.
void remove_mask(Flight& flight, const std::array<Seed, 2>& seeds, ring::StreamId stream) {
  for (size_t sender = 0; sender < 2; ++sender) {
    RingArray values = unpack_message(flight, sender);
    RingArray mask(values.size());
    ring::Prg(seeds[sender]).fill_words(stream, 0, mask);
    std::ranges::transform(values, mask, values.begin(), std::plus());
    Buffer message(flight.messages[sender].size());
    ring::pack_bits(values, flight.bit_count, message);
    flight.messages[sender].assign(message.begin(), message.end());
  }
}

// Removes the XOR masks of a later flight if `stream` holds them.
void xor_stream(Flight& flight, const std::array<Seed, 2>& seeds, ring::StreamId stream) {
  for (size_t sender = 0; sender < 2; ++sender) {
    Buffer mask(flight.messages[sender].size());
    ring::Prg(seeds[sender]).fill_bytes(stream, 0, mask);
    std::ranges::transform(flight.messages[sender], mask, flight.messages[sender].begin(), std::bit_xor());
  }
}

// The parameter is the index of the observed party.
class PrivacyTest : public ::testing::TestWithParam<size_t> {
 protected:
  static constexpr uint32_t kScanCount = 4;
  static constexpr BatchId kBatch{1};

  PrivacyTest() {
    const model::Program& program = model_.manifest.program;
    const auto& range = std::get<model::Input>(program.nodes[0].operation);
    for (uint32_t index = 0; index < kScanCount; ++index) {
      RingArray input = model::testing::generate_input(program, 1);
      if (index < 2) {
        std::ranges::fill(input, index == 0 ? range.minimum : range.maximum);
      }
      scans_.push_back(pair_.share_scan(input, mask_, get_observed_party()));
    }
  }

  static Party get_observed_party() { return GetParam() == 0 ? Party::kLeader : Party::kFollower; }

  void replace_bundle(size_t scan_index, const std::array<Seed, 2>& seeds) {
    const size_t corrected = GetParam();
    protocol::BundleGenerator generator(*protocol::create_plan(model_.manifest.program), mask_.dealer_mask,
                                        seeds[1 - corrected], seeds[corrected], get_observed_party());
    for (Buffer& chunk : scans_[scan_index].inputs[corrected].bundle.chunks) {
      chunk = generator.generate_next_chunk();
    }
    for (size_t party = 0; party < 2; ++party) {
      scans_[scan_index].inputs[party].bundle.seed = seeds[party];
    }
  }

  std::array<Seed, 2> get_bundle_seeds(size_t scan_index) const {
    return {scans_[scan_index].inputs[0].bundle.seed, scans_[scan_index].inputs[1].bundle.seed};
  }

  void record_session() {
    for (const SharedScan& scan : scans_) {
      const ScanInput& input = scan.inputs[GetParam()];
      const auto* share = reinterpret_cast<const uint8_t*>(input.input_share.data());
      received_payloads_.emplace_back(share, share + input.input_share.size() * sizeof(uint32_t));
      received_payloads_.emplace_back(input.bundle.seed.get_seed().bytes.begin(),
                                      input.bundle.seed.get_seed().bytes.end());
      for (const Buffer& chunk : input.bundle.chunks) {
        received_payloads_.emplace_back(chunk.begin(), chunk.end());
      }
    }
    std::array<std::map<std::pair<FlightId, uint32_t>, ByteVector>, 2> tiles;
    for (size_t sender = 0; sender < 2; ++sender) {
      pair_.get_outgoing_link(sender).set_frame_observer([&tiles, sender](const Frame& frame) {
        const FrameHeader header = *parse_frame_header(frame.header);
        if (header.kind == FrameKind::kMessage) {
          tiles[sender][{{header.flow, header.gate_index, header.flight_index}, header.tile_index}].assign(
              frame.payload.begin(), frame.payload.end());
        }
      });
    }
    pair_.open_weight_mask(mask_);
    pair_.submit_batch(std::move(scans_));
    pair_.expect_exact_outputs();
    for (size_t sender = 0; sender < 2; ++sender) {
      for (const auto& [key, payload] : tiles[sender]) {
        Flight& flight = flights_.try_emplace(key.first, create_empty_flight(key.first)).first->second;
        flight.messages[sender].insert(flight.messages[sender].end(), payload.begin(), payload.end());
        if (sender != GetParam()) {
          received_payloads_.push_back(payload);
        }
      }
    }
  }

  Flight create_empty_flight(const FlightId& id) const {
    const protocol::Plan& plan = pair_.get_plan();
    if (std::holds_alternative<WeightMaskId>(id.flow)) {
      return {
          static_cast<unsigned>(plan.weight_layers[id.gate_index].message_bytes_per_unit / ring::kBlockBytesPerBit)};
    }
    const auto stage = std::ranges::find_if(plan.stages, [&](const protocol::Stage& candidate) {
      return candidate.message_bytes_per_unit[0] > 0 && candidate.gate_index == id.gate_index &&
             candidate.flight_index == id.flight_index;
    });
    return {static_cast<unsigned>(stage->message_bytes_per_unit[0] / ring::kBlockBytesPerBit),
            stage->name.ends_with("three-way max round 0") ? 2U : 1U};
  }

  // The opened values of the flight and of its gate's first flight. An unmasked sign is uniform by itself, because it
  // includes the top bit of the first flight's mask.
  BitPlanes open_with_first_flight(const FlightId& id) const {
    BitPlanes planes = open_flight(id, flights_.at(id));
    if (id.flight_index > 0) {
      std::ranges::transform(open_with_first_flight({id.flow, id.gate_index, 0}), std::back_inserter(planes),
                             reorder_by_lane);
    }
    return planes;
  }

  // Tests the opened values, the received message, and the XOR with the opened values of each earlier scan.
  bool is_flight_uniform(const FlightId& id) const {
    const Flight& flight = flights_.at(id);
    const BitPlanes opened = open_with_first_flight(id);
    bool passes = is_uniform(opened) && is_uniform(split_planes(flight.messages[1 - GetParam()], flight.bit_count));
    const auto* scan = std::get_if<ScanId>(&id.flow);
    for (uint32_t index = 0; scan != nullptr && index < scan->scan_index; ++index) {
      const FlightId earlier{ScanId{kBatch, index}, id.gate_index, id.flight_index};
      passes = passes && is_uniform(xor_planes(open_with_first_flight(earlier), opened));
    }
    return passes;
  }

  std::vector<std::string> find_nonuniform_flights() const {
    std::vector<std::string> names;
    for (const auto& [id, flight] : flights_) {
      if (!is_flight_uniform(id)) {
        names.push_back(format_flight_id(id));
      }
    }
    return names;
  }

  size_t count_repeated_pieces() const {
    return testing::count_repeated_pieces({received_payloads_.begin(), received_payloads_.end()});
  }

  const model::CompiledModel model_ = model::testing::set_clips(model::testing::build_residual_model(1, 64, 16), false);
  EnginePair pair_{model_, {.engine = {.tile_element_count = 2048}, .seed = GetParam()}};
  const WeightMask mask_ = pair_.announce_weight_mask();
  std::vector<SharedScan> scans_;  // The observed party holds the corrections, so it receives the larger half.
  std::map<FlightId, Flight> flights_;
  std::vector<ByteVector> received_payloads_;  // Input shares, bundle seeds, correction chunks and frames.
};

TEST_P(PrivacyTest, AllThatAServerReceivesIsUniformAndNeverRepeats) {
  record_session();
  size_t recorded_bytes = 0;
  for (const auto& [id, flight] : flights_) {
    recorded_bytes += flight.messages[1 - GetParam()].size();
  }
  const protocol::Cost& cost = pair_.get_plan().cost;
  EXPECT_EQ(recorded_bytes, kScanCount * cost.peer_bytes + cost.weight_mask_bytes);
  EXPECT_THAT(find_nonuniform_flights(), IsEmpty());
  for (const ByteVector& payload : received_payloads_) {
    EXPECT_TRUE(is_uniform(split_planes(payload, 1)));
  }
  EXPECT_EQ(count_repeated_pieces(), 0U);
}

TEST_P(PrivacyTest, DetectsTheRemovalOfEachWeightMask) {
  record_session();
  for (uint32_t layer_index = 0; layer_index < pair_.get_plan().weight_layers.size(); ++layer_index) {
    const FlightId id{mask_.id, layer_index, 0};
    remove_mask(flights_.at(id), mask_.seeds, protocol::get_weight_mask_stream(layer_index));
    EXPECT_FALSE(is_flight_uniform(id)) << format_flight_id(id);
  }
}

TEST_P(PrivacyTest, DetectsTheRemovalOfEachActivationMask) {
  const std::array<Seed, 2> seeds = get_bundle_seeds(0);
  record_session();
  size_t removed_mask_count = 0;
  for (const protocol::Stage& stage : pair_.get_plan().stages) {
    if (stage.name.ends_with("send E")) {
      const FlightId id{ScanId{kBatch, 0}, stage.gate_index, 0};
      remove_mask(flights_.at(id), seeds, {stage.gate_index, 0});
      EXPECT_FALSE(is_flight_uniform(id)) << stage.name;
      ++removed_mask_count;
    }
  }
  EXPECT_GT(removed_mask_count, 0U);
}

// A gate does not publish which stream masks which flight, so the test tries each. A wrong one adds a second mask.
TEST_P(PrivacyTest, DetectsTheRemovalOfEachFlightsBitMasks) {
  constexpr uint32_t kMaxStreamCount = 32;
  const std::array seeds{get_bundle_seeds(2), get_bundle_seeds(3)};
  record_session();
  size_t flight_count = 0;
  for (auto& [id, flight] : flights_) {
    if (id.flow != FlowId(ScanId{kBatch, 3}) || id.flight_index == 0) {
      continue;
    }
    Flight& earlier_flight = flights_.at({ScanId{kBatch, 2}, id.gate_index, id.flight_index});
    const std::pair recorded(earlier_flight, flight);
    size_t detection_count = 0;
    for (uint32_t stream_index = 0; stream_index < kMaxStreamCount; ++stream_index) {
      xor_stream(earlier_flight, seeds[0], {id.gate_index, stream_index});
      xor_stream(flight, seeds[1], {id.gate_index, stream_index});
      detection_count += is_flight_uniform(id) ? 0 : 1;
      std::tie(earlier_flight, flight) = recorded;
    }
    EXPECT_EQ(detection_count, 1U) << format_flight_id(id);
    ++flight_count;
  }
  EXPECT_GT(flight_count, 0U);
}

// With equal seeds, the two shares of each XOR mask cancel, and flight 1 opens biased bits.
TEST_P(PrivacyTest, DetectsMasksThatCancel) {
  replace_bundle(0, {get_bundle_seeds(0)[0], get_bundle_seeds(0)[0]});
  record_session();
  size_t gate_count = 0;
  for (const auto& [id, flight] : flights_) {
    if (id.flow == FlowId(ScanId{kBatch, 0}) && id.flight_index == 1) {
      EXPECT_FALSE(is_flight_uniform(id)) << format_flight_id(id);
      ++gate_count;
    }
  }
  EXPECT_GT(gate_count, 0U);
}

TEST_P(PrivacyTest, DetectsAReusedBundle) {
  replace_bundle(3, get_bundle_seeds(2));
  record_session();
  EXPECT_GT(count_repeated_pieces(), 0U);
  for (const auto& [id, flight] : flights_) {
    EXPECT_EQ(is_flight_uniform(id), id.flow != FlowId(ScanId{kBatch, 3})) << format_flight_id(id);
  }
}

INSTANTIATE_TEST_SUITE_P(BothParties, PrivacyTest, ::testing::Values(0, 1));

}  // namespace
}  // namespace twinfer::pipeline::testing
