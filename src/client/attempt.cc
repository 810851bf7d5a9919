#include "client/attempt.h"

#include <algorithm>
#include <bit>

#include "model/input_share.h"
#include "ring/elementwise.h"

namespace twinfer::client {
namespace {

static_assert(std::endian::native == std::endian::little, "shares are little-endian on the wire");

// The payloads by party. Each share alone is pseudorandom modulo 2^32.
std::array<SharePayload, 2> split_input(std::span<const uint32_t> input, Party seed_party, RandomSource& random) {
  const Seed seed = random.generate_seed();
  const RingArray mask = model::expand_input_share(seed, input.size());
  RingArray difference(input.size());
  std::ranges::transform(input, mask, difference.begin(), std::minus());
  const Bytes difference_bytes(reinterpret_cast<const uint8_t*>(difference.data()), input.size_bytes());
  std::array payloads{SharePayload{ring::compute_checksum(mask), Buffer::copy_from(seed.bytes)},
                      SharePayload{ring::compute_checksum(difference), Buffer::copy_from(difference_bytes)}};
  if (seed_party == Party::kFollower) {
    std::swap(payloads[0], payloads[1]);
  }
  return payloads;
}

}  // namespace

size_t get_upload_bytes(const model::ModelVersion& version) {
  return model::get_input_shape(version.manifest).get_element_count() * sizeof(uint32_t);
}

size_t get_download_bytes(const model::ModelVersion& version) {
  return 2 * model::get_output_element_count(version.manifest.program) * sizeof(uint32_t);
}

Attempt::Attempt(PairChannel& channel, TransferBudget& budget, RandomSource& random, const model::ModelVersion& version,
                 std::span<const uint32_t> input, const admission::AttemptClass& attempt_class, bool is_urgent)
    : channel_(channel), budget_(budget), version_(version), id_(AttemptId::generate(random)) {
  wire::Attempt header;
  header.set_attempt_id(id_.to_bytes());
  header.set_version_id(version.id.to_bytes());
  header.set_request_age_ms(static_cast<uint32_t>(attempt_class.age / std::chrono::milliseconds(1)));
  header.set_is_bulk(attempt_class.is_bulk);
  header.set_is_probe(attempt_class.is_probe);
  const Party seed_party = channel.select_seed_party();
  std::array<SharePayload, 2> shares = split_input(input, seed_party, random);
  upload_ = channel.get_upload_window().start_upload(shares[0].payload.size() + shares[1].payload.size(),
                                                     attempt_class.is_bulk && !is_urgent);
  budget.reserve_bytes(version.id, get_upload_bytes(version) + get_download_bytes(version));
  channel.open_attempt(header, std::move(shares), seed_party);
}

Attempt::~Attempt() {
  if (has_output()) {
    budget_.record_transfer(get_download_bytes(version_), get_transfer_duration());
  } else {
    cancel_attempt();
  }
  finish_upload(/*is_accepted=*/false);
  budget_.release_bytes(version_.id, get_download_bytes(version_));
  channel_.close_attempt();
}

void Attempt::mark_accepted() {
  is_accepted_ = true;
  finish_upload(/*is_accepted=*/true);
}

void Attempt::finish_upload(bool is_accepted) {
  if (!upload_) {
    return;
  }
  channel_.get_upload_window().finish_upload(*upload_, is_accepted);
  upload_.reset();
  budget_.release_bytes(version_.id, get_upload_bytes(version_));
  if (is_accepted) {
    budget_.record_transfer(get_upload_bytes(version_), get_transfer_duration());
  }
}

void Attempt::cancel_attempt() {
  if (!std::exchange(is_cancelled_, true)) {
    channel_.cancel_attempt(id_);
  }
}

Status Attempt::add_output_share(Party party, const wire::OutputShare& header, Bytes payload) {
  is_accepted_ = true;
  if (std::exchange(has_output_share_[get_party_index(party)], true)) {
    return make_error(ErrorCode::kProtocolViolation, "the output share arrived twice");
  }
  TWINFER_ASSIGN_OR_RETURN(const ModelVersionId version_id, ModelVersionId::parse_bytes(header.version_id()));
  if (version_id != version_.id) {
    return make_error(ErrorCode::kProtocolViolation, "the output share has model version {}, expected {}",
                      version_id.to_hex(), version_.id.to_hex());
  }
  TWINFER_ASSIGN_OR_RETURN(const BundleId bundle_id, BundleId::parse_bytes(header.bundle_id()));
  if (has_output() && bundle_id != output_.bundle_id) {
    return make_error(ErrorCode::kProtocolViolation, "the output share has bundle {}, expected {}", bundle_id.to_hex(),
                      output_.bundle_id.to_hex());
  }
  const size_t element_count = model::get_output_element_count(version_.manifest.program);
  if (payload.size() != element_count * sizeof(uint32_t)) {
    return make_error(ErrorCode::kProtocolViolation, "the output share has {} bytes, expected {}", payload.size(),
                      element_count * sizeof(uint32_t));
  }
  output_.bundle_id = bundle_id;
  RingArray& share = output_.shares[get_party_index(party)] = RingArray(element_count);
  std::memcpy(share.data(), payload.data(), payload.size());
  output_.out_of_range_sums[get_party_index(party)] = header.out_of_range_sum();
  output_.canary_keys[get_party_index(party)] = header.canary_key();
  if (header.has_share_checksum()) {
    output_checksums_[get_party_index(party)] = header.share_checksum();
  }
  // Each comparison reads one share, whose sender knows the outcome. The earlier share has waited in memory.
  for (const size_t index : {0, 1}) {
    if (output_checksums_[index] &&
        output_checksums_[index] != ring::compute_checksum(output_.shares[index]) + output_.out_of_range_sums[index]) {
      return make_error(ErrorCode::kUnavailable,
                        "the output share of party {} has changed in the memory of that server or of this client",
                        index);
    }
  }
  return {};
}

bool matches_evaluation(const AttemptResult& result, const model::Evaluation& expected) {
  return result.is_out_of_range == expected.is_out_of_range() &&
         (result.is_out_of_range ? result.logits_fixed_point.empty()
                                 : result.logits_fixed_point == expected.logits_fixed_point) &&
         (!result.digest ||
          result.digest == model::compute_result_digest(expected.logits_fixed_point, result.is_out_of_range));
}

AttemptResult reconstruct_result(const model::ModelVersion& version, const OutputShares& output) {
  RingArray sum(output.shares[0].size());
  std::ranges::transform(output.shares[0], output.shares[1], sum.begin(), std::plus());
  std::vector<int64_t> logits = model::decode_outputs(version.manifest.program, sum);
  const bool is_out_of_range = output.out_of_range_sums[0] != output.out_of_range_sums[1];
  const model::Digest digest = model::compute_result_digest(logits, is_out_of_range);
  logits.resize(is_out_of_range ? 0 : logits.size());
  return {output.bundle_id, std::move(logits), is_out_of_range, digest,
          model::compute_result_commitment(output.canary_keys, digest)};
}

}  // namespace twinfer::client
