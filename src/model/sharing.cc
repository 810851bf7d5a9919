#include "model/sharing.h"

#include "model/bounds.h"
#include "model/container.h"
#include "model/model_file.h"
#include "model/result_policy.h"
#include "model/weight_norms.h"
#include "ring/prg.h"
#include "ring/range.h"

namespace twinfer::model {
namespace {

constexpr Format kShareFormat{"model share", "TWINSHAR"};
// The body begins with the party's index and the salt.
constexpr size_t kBodyPrefixBytes = 1 + sizeof(Seed::bytes);

Seed derive_seed(const Seed& seed, const Digest& model_checksum, std::string_view purpose) {
  return compute_seed({seed.bytes, model_checksum, view_as_bytes(purpose)});
}

RingArray draw_masks(const ring::Prg& prg, ring::StreamId stream, size_t word_count) {
  constexpr size_t kPrgWordMultiple = 16;
  RingArray masks(ring::divide_rounding_up(word_count, kPrgWordMultiple) * kPrgWordMultiple);
  prg.fill_words(stream, 0, masks);
  return RingArray::copy_from(std::span(masks).first(word_count));
}

// The low words take the stream `stream`, and the high words the second next one.
void split_values(const NodeParameters& values, RingArray NodeParameters::*low, RingArray NodeParameters::*high,
                  bool is_wide, const ring::Prg& prg, ring::StreamId stream, NodeParameters& leader,
                  NodeParameters& follower) {
  const size_t high_word_count = is_wide ? (values.*low).size() : 0;
  leader.*low = draw_masks(prg, stream, (values.*low).size());
  leader.*high = draw_masks(prg, {stream.gate_index, stream.stream_index + 2}, high_word_count);
  follower.*low = RingArray((values.*low).size());
  follower.*high = RingArray(high_word_count);
  for (size_t index = 0; index < (values.*low).size(); ++index) {
    const uint64_t difference = static_cast<uint64_t>(join_words(values.*low, values.*high, index)) -
                                static_cast<uint64_t>(join_words(leader.*low, leader.*high, index));
    (follower.*low)[index] = static_cast<uint32_t>(difference);
    if (is_wide) {
      (follower.*high)[index] = static_cast<uint32_t>(difference >> 32);
    }
  }
}

std::vector<Bytes> list_body_parts(const ModelShare& share) {
  std::vector<Bytes> parts = {{reinterpret_cast<const uint8_t*>(&share.party), 1}, share.salt.bytes};
  append_parameters(share.parameters, parts);
  return parts;
}

Error make_digest_error() {
  return make_error(ErrorCode::kDataLoss, "the model share is truncated or corrupt: its digest does not match");
}

}  // namespace

Result<std::array<ModelShare, 2>> share_model(const CompiledModel& model, const Seed& seed) {
  TWINFER_RETURN_IF_ERROR(validate_manifest(model.manifest));
  TWINFER_RETURN_IF_ERROR(check_model_is_usable(model.manifest));
  TWINFER_RETURN_IF_ERROR(verify_bit_widths(model.manifest.program, model.parameters));
  TWINFER_RETURN_IF_ERROR(verify_weight_norms(model.manifest.program, model.parameters));
  const bool has_high_weights = has_wide_weight_shares(model.manifest.program);
  // It covers word_bits and the declared norms, so that one seed gives unrelated shares in both widths.
  const Digest checksum = compute_model_checksum(model);
  const ring::Prg prg(derive_seed(seed, checksum, "mask"));
  ModelShare leader{nullptr, Party::kLeader, derive_seed(seed, checksum, "salt 0"),
                    Parameters(model.parameters.size())};
  ModelShare follower{nullptr, Party::kFollower, derive_seed(seed, checksum, "salt 1"),
                      Parameters(model.parameters.size())};
  for (TensorIndex index = 0; index < model.parameters.size(); ++index) {
    const NodeParameters& node = model.parameters[index];
    split_values(node, &NodeParameters::weights, &NodeParameters::high_weights, has_high_weights, prg, {index, 0},
                 leader.parameters[index], follower.parameters[index]);
    split_values(node, &NodeParameters::bias, &NodeParameters::high_bias, !node.high_bias.empty(), prg, {index, 1},
                 leader.parameters[index], follower.parameters[index]);
  }
  const std::array digests = {compute_digest(list_body_parts(leader)), compute_digest(list_body_parts(follower))};
  Manifest manifest = model.manifest;
  if (const std::optional<Digest>& digest = model.validation.canary_digest) {
    manifest.canary_commitment =
        compute_result_commitment({derive_canary_key(leader.salt), derive_canary_key(follower.salt)}, *digest);
  }
  TWINFER_ASSIGN_OR_RETURN(leader.version, create_version(manifest, digests));
  follower.version = leader.version;
  return std::array{std::move(leader), std::move(follower)};
}

Buffer serialize_share(const ModelShare& share) {
  const std::string header = encode_header(kShareFormat, share.version->description);
  std::vector<Bytes> parts = list_body_parts(share);
  parts.insert(parts.begin(), view_as_bytes(header));
  return join_parts(parts);
}

Result<ModelShare> parse_share_header(Bytes file_prefix) {
  TWINFER_ASSIGN_OR_RETURN(const Container container, parse_container(kShareFormat, file_prefix));
  ModelShare share;
  TWINFER_ASSIGN_OR_RETURN(share.version, parse_version(std::string(view_as_text(container.header))));
  if (container.body.size() < kBodyPrefixBytes || container.body[0] > 1) {
    return make_digest_error();
  }
  share.party = static_cast<Party>(container.body[0]);
  return share;
}

size_t get_share_parameter_bytes(const Program& program) {
  return get_parameter_bytes(program, has_wide_weight_shares(program));
}

Result<ModelShare> parse_share(Bytes file) {
  TWINFER_ASSIGN_OR_RETURN(ModelShare share, parse_share_header(file));
  const Bytes body = parse_container(kShareFormat, file)->body;
  if (compute_digest({body}) != share.version->share_digests[get_party_index(share.party)]) {
    return make_digest_error();
  }
  std::ranges::copy(body.subspan(1, share.salt.bytes.size()), share.salt.bytes.begin());
  const Program& program = share.version->manifest.program;
  TWINFER_ASSIGN_OR_RETURN(share.parameters,
                           parse_parameters(program, body.subspan(kBodyPrefixBytes), has_wide_weight_shares(program)));
  return share;
}

}  // namespace twinfer::model
