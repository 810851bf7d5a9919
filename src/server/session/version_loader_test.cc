// Both servers load a version at once, and either load may fail.
#include <gtest/gtest.h>

#include "model_store/store_files.h"
#include "server/testing/pair_fixture.h"

namespace twinfer::server::testing {
namespace {

using namespace std::chrono_literals;

class VersionLoaderTest : public PairFixture, public ::testing::WithParamInterface<Party> {};

INSTANTIATE_TEST_SUITE_P(BothServers, VersionLoaderTest, ::testing::Values(Party::kLeader, Party::kFollower));

TEST_P(VersionLoaderTest, ThePartnerOfAServerWithAnUnreadableShareReleasesItsWeightsUntilTheRetry) {
  start_pair();
  version_id_ = harness_->publish_model(model_);
  harness_->get_model_disk(GetParam()).unreadable_name = model_store::get_share_name(version_id_);
  auto& partner_shares = harness_->get_server(get_partner(GetParam())).get_model_store().get_shares();
  size_t release_count = 0;
  bool was_loaded = false;
  for (int step = 0; step < 1000; ++step) {
    run_for(2ms);
    const bool is_loaded = partner_shares.find_loaded_model(version_id_) != nullptr;
    release_count += std::exchange(was_loaded, is_loaded) && !is_loaded ? 1 : 0;
    ASSERT_TRUE(harness_->is_ready());
  }
  EXPECT_GE(release_count, 3U);
  harness_->get_model_disk(GetParam()).unreadable_name.clear();
  wait_for_capacity(version_id_);
  expect_service();
}

}  // namespace
}  // namespace twinfer::server::testing
