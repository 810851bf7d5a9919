#include "supply/two_party_source/ot_bootstrap_job.h"

#include "ot/message.h"

namespace twinfer::supply {
namespace {

using pipeline::JobTaskIndex;

enum Stage : uint32_t {
  kWriteNonce,
  kWriteOffer,
  kWriteRequests,
  kReadOffer,
  kDeriveChosenKeys,
  kDeriveBothKeys,
  kJoin,  // Does nothing. Its dependents wait for many tasks through one edge each.
  kWriteChunk,
  kReadChunk,
  kWriteChallenge,
  kReadChallenge,
  kFinishChunk,
  kWriteResponse,
  kVerifyResponse,
  kReadBootstrapAcknowledgement,
};

// Deriving both keys of this many base OTs takes under 1 ms.
constexpr size_t kBaseOtsPerUnit = 4;
constexpr size_t kBaseOtUnitCount = ring::divide_rounding_up(ot::kBaseOtCount, kBaseOtsPerUnit);

ring::Range get_base_ots(size_t unit_index) {
  return {unit_index * kBaseOtsPerUnit, std::min((unit_index + 1) * kBaseOtsPerUnit, ot::kBaseOtCount)};
}

}  // namespace

size_t get_ot_bases_bytes(const ot::Parameters& parameters) {
  return 4 * parameters.get_base_size() * sizeof(ot::Block);
}

pipeline::JobDescription describe_ot_bootstrap_job(const ot::Parameters& parameters) {
  pipeline::JobDescription description{
      .stage_names = {"write_nonce", "write_offer", "write_requests", "read_offer", "derive_chosen_keys",
                      "derive_both_keys", "join", "write_chunk", "read_chunk", "write_challenge", "read_challenge",
                      "finish_chunk", "write_response", "verify_response", "read_acknowledgement"}};
  const auto add_task = [&](Stage stage, size_t unit_index, std::vector<JobTaskIndex> dependencies,
                            size_t message_bytes = 0, std::optional<JobTaskIndex> received_task = {}) {
    return description.add_task({stage,
                                 static_cast<uint32_t>(unit_index),
                                 std::move(dependencies),
                                 {message_bytes, message_bytes},
                                 received_task});
  };

  const JobTaskIndex nonce = add_task(kWriteNonce, 0, {}, sizeof(ot::Nonce));
  const JobTaskIndex offer = add_task(kWriteOffer, 0, {nonce}, sizeof(ot::Point), nonce);
  std::vector<JobTaskIndex> requests;
  requests.reserve(kBaseOtUnitCount);
  for (size_t index = 0; index < kBaseOtUnitCount; ++index) {
    requests.push_back(
        add_task(kWriteRequests, index, {offer}, get_base_ots(index).get_size() * sizeof(ot::PointPair)));
  }
  const JobTaskIndex read_offer = add_task(kReadOffer, 0, requests, 0, offer);
  std::vector<JobTaskIndex> keys;
  for (size_t index = 0; index < kBaseOtUnitCount; ++index) {
    keys.push_back(add_task(kDeriveBothKeys, index, {offer}, 0, requests[index]));
    keys.push_back(add_task(kDeriveChosenKeys, index, {read_offer}));
  }
  const JobTaskIndex all_keys = add_task(kJoin, 0, keys);

  std::vector<JobTaskIndex> written_chunks;
  std::vector<JobTaskIndex> read_chunks;
  for (size_t index = 0; index < ot::get_chunk_count(parameters); ++index) {
    written_chunks.push_back(add_task(kWriteChunk, index, {all_keys}, ot::get_chunk_message_bytes(parameters, index)));
    read_chunks.push_back(add_task(kReadChunk, index, {all_keys}, 0, written_chunks.back()));
  }
  const JobTaskIndex challenge = add_task(kWriteChallenge, 0, read_chunks, sizeof(ot::Block));
  const JobTaskIndex read_challenge = add_task(kReadChallenge, 0, written_chunks, 0, challenge);
  std::vector<JobTaskIndex> finished_chunks;
  finished_chunks.reserve(ot::get_chunk_count(parameters));
  for (size_t index = 0; index < ot::get_chunk_count(parameters); ++index) {
    finished_chunks.push_back(add_task(kFinishChunk, index, {challenge, read_challenge}));
  }
  const JobTaskIndex response = add_task(kWriteResponse, 0, finished_chunks, sizeof(ot::BootstrapResponse));
  const JobTaskIndex verification = add_task(kVerifyResponse, 0, {response}, 1, response);
  add_task(kReadBootstrapAcknowledgement, 0, {verification}, 0, verification);
  return description;
}

OtBootstrapJob::OtBootstrapJob(const ot::Parameters& parameters, Party party, RandomSource& random)
    : parameters_(parameters),
      party_(party),
      description_(describe_ot_bootstrap_job(parameters)),
      sender_seed_(random.generate_seed()),
      receiver_seed_(random.generate_seed()) {
  random.fill_bytes(ot::get_mutable_bytes(nonce_));
}

Status OtBootstrapJob::start_directions(Bytes received_nonce) {
  std::array<ot::Nonce, 2> nonces = {nonce_, nonce_};
  TWINFER_RETURN_IF_ERROR(
      ot::read_message("nonce", received_nonce, ot::get_mutable_bytes(nonces[get_party_index(get_partner(party_))])));
  TWINFER_CHECK(!sender_);
  sender_.emplace(parameters_, ot::create_context(parameters_, party_, nonces[0], nonces[1]), sender_seed_);
  receiver_.emplace(parameters_, ot::create_context(parameters_, get_partner(party_), nonces[0], nonces[1]),
                    receiver_seed_);
  return {};
}

Status OtBootstrapJob::run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) {
  constexpr size_t kRequestBytes = sizeof(ot::PointPair);
  const ring::Range base_ots = get_base_ots(task.unit_index);
  switch (static_cast<Stage>(task.stage_index)) {
    case kWriteNonce:
      ot::write_message(ot::get_bytes(nonce_), message);
      break;
    case kWriteOffer:
      TWINFER_RETURN_IF_ERROR(start_directions(received));
      receiver_->write_offer(message);
      break;
    case kWriteRequests:
      for (size_t index = 0; index < base_ots.get_size(); ++index) {
        sender_->write_request(base_ots.begin + index, message.subspan(index * kRequestBytes, kRequestBytes));
      }
      break;
    case kReadOffer:
      return ot::read_message("offer", received, ot::get_mutable_bytes(partner_offer_));
    case kDeriveChosenKeys:
      for (size_t index = base_ots.begin; index < base_ots.end; ++index) {
        TWINFER_RETURN_IF_ERROR(sender_->read_offer(index, ot::get_bytes(partner_offer_)));
      }
      break;
    case kDeriveBothKeys:
      for (size_t index = 0; index < base_ots.get_size(); ++index) {
        TWINFER_RETURN_IF_ERROR(
            receiver_->read_request(base_ots.begin + index, received.subspan(index * kRequestBytes, kRequestBytes)));
      }
      break;
    case kJoin:
      break;
    case kWriteChunk:
      receiver_->write_chunk(task.unit_index, message);
      break;
    case kReadChunk:
      return sender_->read_chunk(task.unit_index, received);
    case kWriteChallenge:
      sender_->write_challenge(message);
      break;
    case kReadChallenge:
      return receiver_->read_challenge(received);
    case kFinishChunk:
      sender_->finish_chunk(task.unit_index);
      receiver_->finish_chunk(task.unit_index);
      break;
    case kWriteResponse:
      receiver_->write_response(message);
      break;
    case kVerifyResponse: {
      Status status = sender_->verify_response(received);
      has_failed_check_ = sender_->has_failed_check();
      message[0] = 0;  // The acknowledgement is the frame itself, which an error suppresses.
      return status;
    }
    case kReadBootstrapAcknowledgement:
      is_acknowledged_ = true;
      break;
  }
  return {};
}

OtBases OtBootstrapJob::take_bases() {
  TWINFER_CHECK(is_acknowledged_);
  return {sender_->take_base(), receiver_->take_base()};
}

}  // namespace twinfer::supply
