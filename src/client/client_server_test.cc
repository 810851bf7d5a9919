// The client against production servers and dealers on the simulated network.
#include <gmock/gmock.h>

#include "client/client.h"
#include "model/evaluator.h"
#include "model/testing/test_models.h"
#include "server/testing/pair_harness.h"

namespace twinfer::client {
namespace {

using namespace std::chrono_literals;

TEST(ClientServerTest, EveryScanSucceedsThroughAServerRestart) {
  const model::CompiledModel compiled = model::testing::build_tiny_model(1);
  const model::Evaluator evaluator = *model::Evaluator::create(compiled.manifest.program, compiled.parameters);
  server::testing::PairHarness harness;
  harness.publish_model(compiled);
  auto& loop = harness.get_loop();
  const auto network =
      harness.get_internet().create_network("client", {identity::Role::kHospital, "hospital", "client"});
  const identity::testing::FakeSignatureVerifier verifier;
  const auto client = *Client::create(loop, *network, harness.get_random(), verifier, harness.get_cluster().pairs);

  constexpr size_t kScanCount = 100;
  size_t response_count = 0;
  size_t retried_count = 0;
  for (size_t index = 0; index < kScanCount; ++index) {
    client->resolve_model("tiny", std::nullopt, [&, index](const VersionResult& version) {
      RingArray input = model::testing::generate_input(compiled.manifest.program, index);
      const model::Evaluation expected = *evaluator.evaluate_with_clamp_count(input);
      client->submit_request({*version, std::move(input)}, [&, expected](const Response& response) {
        ++response_count;
        retried_count += response.attempt_count > 1 ? 1 : 0;
        ASSERT_TRUE(response.result.is_ok()) << response.result.get_error().message;
        EXPECT_TRUE(matches_evaluation(*response.result, expected));
      });
    });
    loop.run_for(50ms);
    if (index == kScanCount / 2) {
      harness.start_server(Party::kFollower);
    }
  }
  loop.run_for(10s);
  EXPECT_EQ(response_count, kScanCount);
  EXPECT_GT(retried_count, 0);
}

}  // namespace
}  // namespace twinfer::client
