// Clients and partners that break the protocol get a quick, clear refusal, and harm no other request.
#include "model/digest.h"
#include "server/testing/pair_fixture.h"

namespace twinfer::server::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

class BadInputTest : public PairFixture {
 protected:
  // A valid scan is running while the bad input arrives.
  void SetUp() override {
    start_pair();
    submit_scan();
    run_for(60ms);
  }
  void expect_no_harm() {
    ASSERT_TRUE(hospital_->wait_for_answers());
    EXPECT_GE(count_exact_results(), 1);
    expect_service();
    EXPECT_EQ(harness_->get_ledger(Party::kLeader).get_watermarks()->size(), 1);
  }
  wire::ClientRequest create_request(char id_byte) const {
    wire::ClientRequest request;
    request.mutable_attempt()->set_attempt_id(std::string(16, id_byte));
    request.mutable_attempt()->set_version_id(version_id_.to_bytes());
    return request;
  }
};

TEST_F(BadInputTest, OversizedShareIsRefusedAndItsConnectionKeepsServing) {
  const AttemptId attempt_id = hospital_->submit_scan(version_id_, RingArray::create_zeroed(1 << 20));
  run_for(5ms);
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    EXPECT_THAT(get_refusal(attempt_id, party).error().message(), HasSubstr("has 4194304 bytes, expected 256"));
  }
  expect_no_harm();
}

TEST_F(BadInputTest, SeedOfTheWrongSizeIsRefused) {
  wire::ClientRequest request = create_request('s');
  request.mutable_attempt()->set_is_seed(true);
  for (const Party party : {Party::kLeader, Party::kFollower}) {
    const size_t byte_count = party == Party::kLeader ? 15 : 256;
    hospital_->send_request(party, request, Buffer::create_zeroed(byte_count));
    run_for(5ms);
    EXPECT_THAT(get_refusal(*AttemptId::parse_bytes(request.attempt().attempt_id()), party).error().message(),
                HasSubstr(fmt::format("the input seed has {} bytes, expected 16", byte_count)));
  }
  expect_no_harm();
}

TEST_F(BadInputTest, UnknownVersionIsRefused) {
  const AttemptId unknown_id = hospital_->submit_scan(ModelVersionId(), RingArray::create_zeroed(64));
  run_for(5ms);
  EXPECT_THAT(get_refusal(unknown_id).error().message(), HasSubstr("does not serve model version"));
  expect_no_harm();
}

TEST_F(BadInputTest, MalformedMessageClosesOnlyItsConnectionAndNamesTheCause) {
  wire::ClientRequest short_id = create_request('a');
  short_id.mutable_attempt()->set_attempt_id("short");
  wire::ClientRequest demand;
  demand.mutable_demands()->add_versions()->set_version_id(version_id_.to_bytes());
  demand.mutable_demands()->mutable_versions(0)->set_priority(3);
  const std::string valid_header = create_request('b').SerializeAsString();
  for (const auto& [header, payload_bytes, expected] : std::vector<std::tuple<std::string, size_t, std::string>>{
           {"\xff\xff", 0, "the message header is not a"},
           {std::string(21000, 'x'), 0, "21000 header bytes and 0 payload bytes exceeds the limits"},
           {valid_header, ClientService::kMaxInputBytes + 1, "16777217 payload bytes exceeds the limits"},
           {short_id.SerializeAsString(), 256, "identifier has 5 bytes, expected 16"},
           {demand.SerializeAsString(), 0, "unknown priority 3"},
           {valid_header, 256, "is in use on this connection"}}) {
    TestHospital sender(*harness_, "malformed");
    for (size_t index = 0; index < 2; ++index) {
      sender.get_connection(Party::kFollower).send_serialized(header, Buffer::create_zeroed(payload_bytes));
    }
    run_for(5ms);
    EXPECT_THAT(sender.get_connection_error(Party::kFollower).message(), HasSubstr(expected));
  }
  expect_no_harm();
}

TEST_F(BadInputTest, WrongRoleIsRefusedByBothServers) {
  for (const identity::Role role : {identity::Role::kDealer, identity::Role::kServer}) {
    const TestHospital unlisted_client(*harness_, "unlisted", role);
    run_for(5ms);
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      EXPECT_EQ(unlisted_client.get_connection_error(party).code(),
                static_cast<uint32_t>(ErrorCode::kPermissionDenied));
    }
  }
  expect_no_harm();
}

TEST_F(BadInputTest, ConnectionBeyondTheLimitIsRefused) {
  std::deque<TestHospital> clients;
  for (size_t index = 0; index <= ClientService::kMaxConnectionsPerHospital; ++index) {
    clients.emplace_back(*harness_, "busy");
  }
  run_for(5ms);
  EXPECT_THAT(clients.back().get_connection_error(Party::kLeader).message(), HasSubstr("maximum of 64 connections"));
  EXPECT_EQ(clients.front().get_connection_error(Party::kLeader).code(), 0);
  expect_no_harm();
}

// Each connection alone stays below the limit.
TEST_F(BadInputTest, HospitalThatReadsNothingLosesAConnection) {
  wire::ClientRequest request;
  request.mutable_model_query()->set_model_name("tiny");
  const model_store::ModelQueryResponse response =
      model_store::answer_model_query(harness_->get_server(Party::kLeader).get_catalog(), request.model_query());
  const size_t answer_bytes = response.answer.ByteSizeLong() + response.description.get_bytes().size();
  constexpr size_t kNetworkBufferBytes = 8 << 20;
  std::deque<TestHospital> clients;
  for (size_t client_index = 0; client_index < 2; ++client_index) {
    TestHospital& client = clients.emplace_back(*harness_, "slow");
    client.get_connection(Party::kLeader).set_receiving_paused(true);
    for (size_t byte_count = 0; byte_count < kNetworkBufferBytes + (3 << 20); byte_count += answer_bytes) {
      client.send_request(Party::kLeader, request);
      run_for(1us);
    }
  }
  run_for(100ms);
  expect_no_harm();
  std::string errors;
  for (TestHospital& client : clients) {
    client.get_connection(Party::kLeader).set_receiving_paused(false);
    run_for(100ms);
    errors += client.get_connection_error(Party::kLeader).message();
  }
  EXPECT_EQ(errors, "more than 4194304 bytes of responses are unread");
}

TEST_F(BadInputTest, FrameThatDoesNotFitItsBatchFailsTheScanExplicitly) {
  using Edit = std::function<void(pipeline::FrameHeader&, Buffer&)>;
  for (const Edit& edit : std::vector<Edit>{
           [](auto&header, auto&) { std::get<pipeline::ScanId>(header.flow).scan_index = 1; },
           [](auto&header, auto&) { std::get<pipeline::ScanId>(header.flow).batch = BatchId{99}; },
           [](auto&header, auto&) { header.tile_index = 99; }, [](auto&header, auto&) { header.session = {}; },
           [](auto&, auto&payload) { payload = Buffer::create_zeroed(2 * payload.size()); },
           [](auto&, auto&payload) { payload = Buffer::create_zeroed(pipeline::kMaxFramePayloadBytes + 1); }}) {
    ASSERT_TRUE(hospital_->wait_for_answers());
    harness_->get_internet().set_message_observer([&](const auto& sender, const auto&, transport::Message& message) {
      auto header = pipeline::parse_frame_header(model::view_as_bytes(message.header));
      if (sender.name == "leader" && header.is_ok() && std::holds_alternative<pipeline::ScanId>(header->flow)) {
        edit(*header, message.payload);
        message.header = model::view_as_text(pipeline::encode_frame_header(*header));
      }
    });
    wait_for_capacity(version_id_);
    const AttemptId attempt_id = submit_scan();
    ASSERT_TRUE(hospital_->wait_for_answers(200ms));
    for (const AttemptHistory::Answer& answer : hospital_->get_history(attempt_id).answers) {
      EXPECT_TRUE(answer.final_update.has_failed());
    }
    harness_->get_internet().set_message_observer(nullptr);
    ASSERT_TRUE(harness_->wait_until_ready());
    expect_service();
  }
}

}  // namespace
}  // namespace twinfer::server::testing
