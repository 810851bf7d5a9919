#include <gmock/gmock.h>

#include <deque>

#include "base/testing/seeded_random.h"
#include "base/testing/simulated_event_loop.h"
#include "client/client.h"
#include "client/testing/fake_pair.h"

namespace twinfer::client {
namespace {

using namespace std::chrono_literals;

// The second version is active. A test edits the answers of single servers in transit.
class ModelResolverTest : public ::testing::Test {
 protected:
  using AnswerEdit = std::function<void(wire::ModelAnswer&, Buffer& description)>;

  void start_fleet(uint32_t pair_count) {
    models_.push_back(testing::create_fake_model(1));
    models_.push_back(testing::create_fake_model(2));
    internet_.set_default_conditions({.delay = 15ms});
    for (uint32_t id = 0; id < pair_count; ++id) {
      pairs_.emplace_back(loop_, internet_, id, models_).activation_sequence = 2;
      entries_.push_back(pairs_.back().get_entry());
    }
    internet_.set_message_observer([this](const auto& sender, const auto&, transport::Message& message) {
      if (const auto edit = answer_edits_.find(sender.name); edit != answer_edits_.end()) {
        if (auto response = *message.parse_header<wire::ClientResponse>(); response.has_model_answer()) {
          edit->second(*response.mutable_model_answer(), message.payload);
          message.header = response.SerializeAsString();
        }
      }
    });
  }

  // The server also answers before all others.
  void edit_answers(const std::string& server_name, AnswerEdit edit) {
    answer_edits_[server_name] = std::move(edit);
    internet_.set_link_conditions("client", server_name, {});
  }
  void revert_activation(const std::string& server_name) {
    edit_answers(server_name, [this](wire::ModelAnswer& answer, Buffer& description) {
      answer.set_activation_sequence(1);
      answer.set_version_id(models_[0].version->id.to_bytes());
      description = Buffer::copy_from(model::view_as_bytes(models_[0].version->description));
    });
  }
  void inject_error(const std::string& server_name, ErrorCode code, uint64_t activation_sequence) {
    edit_answers(server_name, [=](wire::ModelAnswer& answer, Buffer&) {
      answer.set_activation_sequence(activation_sequence);
      answer.clear_version_id();
      answer.mutable_error()->set_code(static_cast<uint32_t>(code));
    });
  }

  VersionResult resolve_with_new_client(Duration timeout, std::optional<ModelVersionId> version_id = std::nullopt) {
    const auto client = *Client::create(loop_, *network_, random_, entries_);
    std::optional<VersionResult> result;
    client->resolve_model("tiny", version_id, [&](VersionResult version) { result = std::move(version); });
    loop_.run_until([&] { return result.has_value(); }, timeout);
    return result.value_or(make_error(ErrorCode::kDeadlineExceeded, "no result within {} s", to_seconds(timeout)));
  }
  void expect_active_version(const VersionResult& version) {
    ASSERT_TRUE(version.is_ok()) << version.get_error().message;
    EXPECT_EQ((*version)->id, models_[1].version->id);
  }
  static void expect_error(const VersionResult& version, ErrorCode expected_code) {
    ASSERT_FALSE(version.is_ok());
    EXPECT_EQ(version.get_error().code, expected_code) << version.get_error().message;
  }

  twinfer::testing::SimulatedEventLoop loop_;
  twinfer::testing::SeededRandom random_{1};
  transport::testing::SimulatedInternet internet_{loop_};
  std::unique_ptr<transport::Network> network_ =
      internet_.create_network("client", {identity::Role::kHospital, "hospital", "client"});
  std::vector<testing::FakeModel> models_;
  std::deque<testing::FakePair> pairs_;
  std::vector<config::PairEntry> entries_;
  std::map<std::string, AnswerEdit> answer_edits_;
};

TEST_F(ModelResolverTest, TakesTheHighestSequenceAsSoonAsAllServersHaveAnswered) {
  start_fleet(2);
  for (const char* server_name : {"pair0-party0", "pair0-party1", "pair1-party0"}) {
    revert_activation(server_name);
  }
  expect_active_version(resolve_with_new_client(200ms));
}

TEST_F(ModelResolverTest, WaitsForOtherServersThatAreStillLoadingTheirShares) {
  start_fleet(2);
  for (const size_t party_index : {0, 1}) {
    revert_activation(entries_[0].servers[party_index].identity.name);
    const std::string& server_name = entries_[1].servers[party_index].identity.name;
    inject_error(server_name, ErrorCode::kUnavailable, 0);
    loop_.post_after(1500ms, [this, server_name] { answer_edits_.erase(server_name); });
  }
  pairs_[1].is_ready = false;
  expect_active_version(resolve_with_new_client(1700ms));
}

TEST_F(ModelResolverTest, DoesNotReturnAVersionThatAServerWithoutTheNewShareKnowsToBeReplaced) {
  start_fleet(1);
  revert_activation("pair0-party0");
  inject_error("pair0-party1", ErrorCode::kUnavailable, 2);
  expect_error(resolve_with_new_client(6100ms), ErrorCode::kUnavailable);
  inject_error("pair0-party1", ErrorCode::kNotFound, 2);
  expect_error(resolve_with_new_client(200ms), ErrorCode::kNotFound);
}

TEST_F(ModelResolverTest, AServerWithAnEmptyDiskDoesNotDenyAModelOfASlowerServer) {
  start_fleet(1);
  inject_error("pair0-party0", ErrorCode::kNotFound, 0);
  internet_.set_link_conditions("client", "pair0-party1", {.delay = 150ms});
  expect_active_version(resolve_with_new_client(2s));
  expect_active_version(resolve_with_new_client(2s, models_[1].version->id));
}

TEST_F(ModelResolverTest, AnUnreachableServerCostsOnlyTheQuorumTimeout) {
  start_fleet(3);
  revert_activation("pair0-party0");
  revert_activation("pair0-party1");
  internet_.set_isolated("pair2-party0", true);
  expect_active_version(resolve_with_new_client(350ms));
}

TEST_F(ModelResolverTest, OneReachableServerResolvesANameAfterATimeoutAndAVersionIdAtOnce) {
  start_fleet(1);
  pairs_[0].is_ready = false;
  internet_.set_isolated("pair0-party1", true);
  expect_active_version(resolve_with_new_client(2200ms));
  expect_active_version(resolve_with_new_client(200ms, models_[1].version->id));
}

TEST_F(ModelResolverTest, DoesNotTrustASingleAnswerThatArrivesJustBeforeTheTimeout) {
  start_fleet(1);
  inject_error("pair0-party0", ErrorCode::kUnavailable, 0);
  internet_.set_isolated("pair0-party1", true);
  loop_.post_after(5500ms, [this] { revert_activation("pair0-party0"); });
  expect_error(resolve_with_new_client(6100ms), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace twinfer::client
