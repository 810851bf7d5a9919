#include "server/testing/test_hospital.h"

namespace twinfer::server::testing {

std::vector<int64_t> AttemptHistory::get_logits(const model::Program& program) const {
  std::vector<uint32_t> sum(answers[0].output_share.size());
  std::ranges::transform(answers[0].output_share, answers[1].output_share, sum.begin(), std::plus());
  return model::decode_outputs(program, sum);
}

TestHospital::TestHospital(PairHarness& harness, const std::string& name, identity::Role role)
    : harness_(harness), network_(harness.get_internet().create_network(name, {role, name, name})) {
  connect_to_server(Party::kLeader);
  connect_to_server(Party::kFollower);
}

void TestHospital::connect_to_server(Party party) {
  const size_t index = get_party_index(party);
  connections_[index].reset();
  network_->connect_to(
      harness_.get_endpoint(party), [this, index](Result<std::unique_ptr<transport::Connection>> result) {
        connections_[index] = *std::move(result);
        connections_[index]->start_receiving(
            {.max_payload_bytes = size_t{4} << 20},
            {.on_message = [this, index](const transport::Message& message) { handle_response(index, message); },
             .on_closed = [](const Error& /*error*/) {},
             .on_sent = nullptr});
      });
  TWINFER_CHECK(
      harness_.get_loop().run_until([&] { return connections_[index] != nullptr; }, std::chrono::seconds(10)));
}

void TestHospital::send_request(Party party, const wire::ClientRequest& request, Buffer payload) {
  connections_[get_party_index(party)]->send_message(request, std::move(payload));
}

AttemptId TestHospital::submit_scan(ModelVersionId version_id, const RingArray& input,
                                    const std::vector<Party>& parties) {
  const AttemptId attempt_id = AttemptId::generate(harness_.get_random());
  histories_[attempt_id].submission_time = harness_.get_loop().get_time();
  wire::ClientRequest request;
  request.mutable_attempt()->set_attempt_id(attempt_id.to_bytes());
  request.mutable_attempt()->set_version_id(version_id.to_bytes());

  std::array<std::vector<uint32_t>, 2> shares;
  for (const uint32_t value : input) {
    shares[0].push_back(static_cast<uint32_t>(harness_.get_random().generate_uint64()));
    shares[1].push_back(value - shares[0].back());
  }
  for (const Party party : parties) {
    const std::vector<uint32_t>& share = shares[get_party_index(party)];
    send_request(party, request,
                 Buffer::copy_from({reinterpret_cast<const uint8_t*>(share.data()), share.size() * sizeof(uint32_t)}));
  }
  return attempt_id;
}

bool TestHospital::wait_for_answers(Duration timeout) {
  return harness_.get_loop().run_until([this] { return final_update_count_ >= 2 * histories_.size(); }, timeout);
}

void TestHospital::handle_response(size_t party_index, const transport::Message& message) {
  const wire::ClientResponse response = *message.parse_header<wire::ClientResponse>();
  if (response.has_load()) {
    loads_[party_index] = response.load();
  } else if (response.has_connection_error()) {
    connection_errors_[party_index] = response.connection_error();
  } else if (response.has_update()) {
    AttemptHistory::Answer& answer =
        histories_[*AttemptId::parse_bytes(response.update().attempt_id())].answers[party_index];
    if (response.update().has_accepted()) {
      answer.is_accepted = true;
      return;
    }
    ++final_update_count_;
    ++answer.final_update_count;
    answer.final_update = response.update();
    answer.time = harness_.get_loop().get_time();
    answer.output_share.resize(message.payload.size() / sizeof(uint32_t));
    std::ranges::copy(message.payload, reinterpret_cast<uint8_t*>(answer.output_share.data()));
  }
}

}  // namespace twinfer::server::testing
