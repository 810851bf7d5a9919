// Both servers load a version at once, and either load may fail.
#include <gtest/gtest.h>

#include "base/buffer_cache.h"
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

TEST_P(VersionLoaderTest, AWorkerWipesThePoolOfAnUnloadedVersion) {
  model_ = model::testing::build_residual_model(1, 128, 64);
  start_pair();
  run_for(10s);
  Server& server = harness_->get_server(GetParam());
  const size_t bundle_bytes = server.get_catalog().find_version(version_id_)->supply_memory->bundle_bytes;
  ASSERT_GE(harness_->get_pool_bundle_count(), 8);
  harness_->get_server(Party::kLeader).get_model_store().get_shares().delete_version(version_id_);
  // The most that one task of the server's loop frees.
  size_t max_freed_bytes = 0;
  size_t allocated_bytes = get_buffer_cache().get_usage().allocated_bytes;
  const size_t initial_bytes = allocated_bytes;
  int previous_count = server.report_load().versions(0).bundle_count();
  harness_->get_loop().run_until(
      [&] {
        const wire::LoadReport report = server.report_load();
        const int count = report.versions().empty() ? 0 : static_cast<int>(report.versions(0).bundle_count());
        const size_t previous_bytes = std::exchange(allocated_bytes, get_buffer_cache().get_usage().allocated_bytes);
        if (count < std::exchange(previous_count, count)) {
          max_freed_bytes = std::max(max_freed_bytes, previous_bytes - std::min(previous_bytes, allocated_bytes));
        }
        return false;
      },
      1s);
  EXPECT_EQ(previous_count, 0);
  EXPECT_LT(max_freed_bytes, bundle_bytes / 4);
  EXPECT_LT(allocated_bytes + 8 * bundle_bytes, initial_bytes);
}

}  // namespace
}  // namespace twinfer::server::testing
