// Publications on a vendor's slow uplink, and beside each other.
#include "model_lifecycle_fixture.h"

namespace twinfer {
namespace {

class ModelUploadTest : public ::testing::Test, protected LifecycleCluster {
 protected:
  ModelUploadTest() : LifecycleCluster(128) { internet_.set_default_conditions({.delay = 15ms}); }

  double publish_and_measure_s() {
    const TimePoint start_time = loop_.get_time();
    const Result<ServerReport> report = publish_version(shares_);
    EXPECT_TRUE(report.is_ok() && report->failures.empty());
    for (size_t index = 0; index < server_count_; ++index) {
      EXPECT_TRUE(has_share_file(index, shares_));
    }
    return to_seconds(loop_.get_time() - start_time);
  }
  // For one share per server.
  double get_link_time_s(double bandwidth_mbit_s) const {
    return 8e-6 * static_cast<double>(server_count_ * model::serialize_share(shares_[0]).size()) / bandwidth_mbit_s;
  }

  const Shares shares_ = *model::share_model(model::testing::build_residual_model(1, 8, 64), Seed{});
};

TEST_F(ModelUploadTest, VendorWithTenMegabitsPublishesToSixtyFourPairs) {
  ASSERT_GT(model::serialize_share(shares_[0]).size(), model::kUploadChunkBytes);
  internet_.set_access_link("vendor", 10, 10);
  EXPECT_LT(publish_and_measure_s(), 1.1 * get_link_time_s(10));
}

TEST_F(ModelUploadTest, WaitingServersCopyTheShareInsteadOfUsingTheVendorsUplink) {
  for (size_t index = 0; index < server_count_; ++index) {
    start_replication(index);
  }
  loop_.run_for(5s);
  internet_.set_access_link("vendor", 10, 10);
  EXPECT_LT(publish_and_measure_s(), 0.5 * get_link_time_s(10));
}

TEST_F(ModelUploadTest, FastUplinkStaysBusy) {
  internet_.set_access_link("vendor", 1000, 1000);
  EXPECT_LT(publish_and_measure_s(), get_link_time_s(1000) + 0.5);
}

TEST_F(ModelUploadTest, StalledServersDelayNoOtherUpload) {
  internet_.set_message_observer([this](const auto& /*sender*/, const auto& receiver, transport::Message& message) {
    if (!message.payload.empty() && receiver.name.size() == std::string_view("server0").size()) {
      internet_.set_isolated(receiver.name, true);
    }
  });
  publisher_->publish_version(shares_, [](const Result<ServerReport>& /*report*/) {});
  loop_.run_for(10s);
  for (size_t index = 10; index < server_count_; ++index) {
    EXPECT_TRUE(has_share_file(index, shares_));
  }
}

class ParallelUploadTest : public ::testing::Test, protected LifecycleCluster {
 protected:
  void begin_uploads(uint8_t first_index, uint8_t upload_count) {
    for (uint8_t index = first_index; index < first_index + upload_count; ++index) {
      processes_[0]->store->get_shares().begin_upload("tiny", ModelVersionId{{index}}, 100, /*is_copy=*/false,
                                                      [](const auto& /*progress*/) {});
      loop_.run_for(1s);
    }
  }
  bool can_write_chunk(uint8_t index) {
    return wait_for_result<Result<wire::UploadProgress>>([&](auto on_done) {
             processes_[0]->store->get_shares().write_chunk(ModelVersionId{{index}}, 0, Buffer::create_zeroed(10),
                                                            on_done);
           })
        .is_ok();
  }
};

TEST_F(ParallelUploadTest, EachVendorConnectionKeepsItsUploadBesideACopy) {
  constexpr uint8_t kUploadCount = model_store::ModelService::kMaxVendorConnectionCount + 1;
  begin_uploads(1, kUploadCount);
  EXPECT_TRUE(can_write_chunk(1));
  begin_uploads(100, 1);
  EXPECT_FALSE(can_write_chunk(2));
  EXPECT_TRUE(can_write_chunk(3));
}

TEST_F(ParallelUploadTest, OnlyFourAbandonedUploadsKeepTheirFiles) {
  begin_uploads(1, 10);
  for (uint8_t index = 1; index <= 10; ++index) {
    ASSERT_TRUE(can_write_chunk(index));
  }
  loop_.run_for(model_store::ModelService::kIdleTimeout);
  begin_uploads(100, 1);
  EXPECT_LE(std::ranges::count_if(disks_[0]->files, [](const auto& file) { return file.first.ends_with(".partial"); }),
            4);
}

}  // namespace
}  // namespace twinfer
