// The previews of undelivered overlays, and the retention of heat maps.
#include "gateway/spool/request_rows.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kPreviewBytes = 100'000;
constexpr size_t kLabelCount = 3;
constexpr size_t kOutputCount = kLabelCount + 64;

class OverlayStorageTest : public testing::SpoolFixture {
 protected:
  Result<Acceptance> submit_image(const std::string& patient, char pixel) {
    return submit_request(
        {.delivery_context = patient, .identity = {patient, patient}, .preview = std::string(kPreviewBytes, pixel)});
  }

  // Also checks that the spool counts their bytes.
  size_t count_previews() {
    size_t count = 0;
    run_in_transaction(
        [&](Transaction& transaction) { count = transaction.query_rows("SELECT 1 FROM previews").size(); });
    EXPECT_EQ(spool_->run_maintenance()->used_bytes / kPreviewBytes, count);
    return count;
  }

  // Of a model whose heat map is its input.
  RequestId add_result(const std::string& delivery_context = "",
                       const Logits& logits = Logits(kOutputCount, 1'000'000)) {
    model::Manifest manifest = models_[0].version->manifest;
    manifest.program.outputs.push_back({.tensor = 0});
    manifest.outputs.push_back({.map_labels = {"input"}});
    NewRequest request = create_request({.delivery_context = delivery_context});
    request.record.version = *model::create_version(manifest, {});
    EXPECT_TRUE(spool_->get_admission().add_request(request).is_ok());
    EXPECT_TRUE(store_outcome(claim_requests().at(0), logits));
    advance_clock(std::chrono::seconds(1));
    return request.record.id;
  }

  std::vector<size_t> count_outputs(std::span<const RequestId> ids) {
    EXPECT_TRUE(spool_->run_maintenance().is_ok());
    std::vector<size_t> counts(ids.size());
    std::ranges::transform(ids, counts.begin(),
                           [&](RequestId id) { return spool_->read_request(id)->logits_fixed_point.size(); });
    return counts;
  }
};

// The rate and the limit have the same scale. Each of the three maps has 64 cells, more than ResNet-18's 49.
TEST_F(OverlayStorageTest, DefaultLimitHoldsAWeekOf200000ScansADay) {
  constexpr size_t kScale = 5000;
  constexpr size_t kDailyCount = 200'000 / kScale;
  options_.result_limit_bytes /= kScale;
  reopen_spool();
  model::Manifest manifest = models_[0].version->manifest;
  for (size_t index = 0; index < 3; ++index) {
    manifest.program.outputs.push_back({.tensor = 0});
    manifest.outputs.push_back({.map_labels = {fmt::format("map{}", index)}});
  }
  const auto version = *model::create_version(manifest, {});
  std::vector<RequestId> ids;
  for (size_t day = 0; day < 14; ++day) {
    for (size_t index = 0; index < kDailyCount; ++index) {
      const std::string uid = fmt::format("2.25.{:059}", ids.size());
      NewRequest request = create_request({.delivery_context = uid, .identity = {uid, uid}});
      request.record.version = version;
      wire::ImageIdentifiers& image = *request.origin.mutable_identifiers();
      for (std::string* field : {image.mutable_patient_id(), image.mutable_study_instance_uid(),
                                 image.mutable_series_instance_uid(), image.mutable_sop_instance_uid()}) {
        *field = uid;
      }
      ASSERT_TRUE(spool_->get_admission().add_request(request).is_ok()) << "day " << day;
      ASSERT_TRUE(store_outcome(claim_requests().at(0), Logits(model::get_output_element_count(manifest.program), 1)));
      ids.push_back(request.record.id);
    }
    ASSERT_EQ(deliver_reports().size(), kDailyCount);
    advance_clock(std::chrono::hours(23));  // The margin is for PostgreSQL's clock, which also runs.
    ASSERT_TRUE(spool_->run_maintenance().is_ok());
    const auto is_stored = [&](RequestId id) { return spool_->read_request(id).is_ok(); };
    const std::span retained_ids = std::span(ids).last(std::min(ids.size(), 7 * kDailyCount));
    ASSERT_TRUE(std::ranges::all_of(retained_ids, is_stored)) << "day " << day;
    ASSERT_EQ(std::ranges::count_if(ids, is_stored), retained_ids.size()) << "day " << day;
  }
}

TEST_F(OverlayStorageTest, BacklogWhoseHeatMapsExceedItsInputsStaysWithinItsPartOfTheLimit) {
  options_.result_limit_bytes = 256 << 10;
  reopen_spool();
  model::Manifest manifest = models_[0].version->manifest;
  for (size_t index = 0; index < 12; ++index) {
    manifest.program.outputs.push_back({.tensor = 0});
    manifest.outputs.push_back({.map_labels = {fmt::format("map{}", index)}});
  }
  const auto version = *model::create_version(manifest, {});
  const auto submit_backfill = [&](size_t sender_index) {
    NewRequest request = create_request({.priority = Priority::kBackfill, .sender = std::to_string(sender_index)});
    request.record.version = version;
    return spool_->get_admission().add_request(request).is_ok();
  };
  for (size_t index = 0; submit_backfill(index); ++index) {
    if (index == 20) {
      reopen_spool();
    }
  }
  for (std::vector<LeasedRequest> requests; !(requests = claim_requests()).empty();) {
    for (const LeasedRequest& request : requests) {
      ASSERT_TRUE(store_outcome(request, Logits(model::get_output_element_count(manifest.program), 1)));
    }
  }
  const double used_fraction = double(spool_->run_maintenance()->result_bytes) / double(options_.result_limit_bytes);
  EXPECT_GT(used_fraction, 0.5);
  EXPECT_LT(used_fraction, kCapacityFractions[size_t(Priority::kBackfill)]);
  EXPECT_TRUE(submit_request({.priority = Priority::kUrgent}).is_ok());
}

TEST_F(OverlayStorageTest, PreviewLeavesWithADeliveredDroppedOrCorrectedReport) {
  const RequestId dropped_id = submit_image("dropped", 'a')->record.id;
  ASSERT_TRUE(submit_image("corrected", 'b').is_ok());
  ASSERT_TRUE(submit_image("corrected", 'c').is_ok());
  end_pending_requests();
  reopen_spool();
  EXPECT_EQ(count_previews(), 2);
  ASSERT_TRUE(spool_->get_reports().drop_report(dropped_id).is_ok());
  EXPECT_EQ(count_previews(), 1);
  const LeasedReport report = claim_report().value();
  EXPECT_EQ(report.preview, std::string(kPreviewBytes, 'c'));
  ASSERT_TRUE(spool_->get_reports().mark_delivered(report).is_ok());
  EXPECT_EQ(count_previews(), 0);
}

TEST_F(OverlayStorageTest, DeliveredResultsTakeNoSpaceFromUnfinishedWork) {
  options_.limit_bytes = kPreviewBytes * 3 / 2;
  reopen_spool();
  while (spool_->run_maintenance()->result_bytes < options_.limit_bytes) {
    add_result();
  }
  EXPECT_TRUE(submit_image("first", 'a').is_ok());
}

TEST_F(OverlayStorageTest, PreviewCountsAgainstTheLimit) {
  options_.limit_bytes = kPreviewBytes * 3 / 2;
  reopen_spool();
  ASSERT_TRUE(submit_image("first", 'a').is_ok());
  EXPECT_EQ(submit_image("second", 'b').get_error().code, ErrorCode::kResourceExhausted);
}

TEST_F(OverlayStorageTest, SizeOfARecordIsIndependentOfItsResult) {
  std::set<uint64_t> record_sizes;
  std::vector<Logits> results = {Logits()};
  for (const int64_t output : {0, -1, 10'000, INT32_MIN, INT32_MAX}) {
    results.emplace_back(kOutputCount, output);
  }
  for (const Logits& logits : results) {
    const RequestId id = add_result("", logits);
    EXPECT_EQ(spool_->read_request(id)->logits_fixed_point, logits);
    EXPECT_EQ(spool_->read_request(id)->is_out_of_range, logits.empty());
    run_in_transaction([&](Transaction& transaction) {
      wire::SpooledRequest stored = load_row(transaction, id.to_bytes()).value().stored.value();
      stored.clear_origin();  // It holds a measured duration.
      record_sizes.insert(stored.ByteSizeLong());
    });
  }
  EXPECT_THAT(record_sizes, ::testing::SizeIs(1));
}

TEST_F(OverlayStorageTest, ReadsTheVarintLogitsOfFormat2) {
  const RequestId id = add_result();
  const Logits logits = {-5, 0, 1'000'000};
  change_record(id.to_bytes(), [&](wire::SpooledRequest& stored) {
    stored.clear_logits_fixed_point();
    stored.mutable_varint_logits()->Assign(logits.begin(), logits.end());
  });
  EXPECT_EQ(spool_->read_request(id)->logits_fixed_point, logits);
}

TEST_F(OverlayStorageTest, ResultsKeepTheirMapsInAFullSpoolUntilTheyExpire) {
  const std::vector<RequestId> ids = {add_result("delivered"), add_result(), add_result()};
  deliver_reports();
  options_.result_limit_bytes = spool_->run_maintenance()->result_bytes;
  reopen_spool();
  advance_clock(options_.retention - std::chrono::hours(1));
  EXPECT_THAT(count_outputs(ids), ::testing::Each(kOutputCount));
  EXPECT_EQ(submit_request({}).get_error().code, ErrorCode::kResourceExhausted);
  advance_clock(std::chrono::hours(2));
  EXPECT_EQ(count_stored_bytes(), 0);
}

}  // namespace
}  // namespace twinfer::gateway
