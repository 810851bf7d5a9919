// tests/test_hl7_priority.py has the histories of one model on real processes.
#include "gateway/reconciliation/study_priority.h"

#include <gtest/gtest.h>

#include "client/testing/fake_pair.h"

namespace twinfer::gateway {
namespace {

using enum WorklistPriority;

TEST(ExcludedViewTest, ApprovedTermIsNoCorrection) {
  const imaging::TermSet views = {"AP", "PA"};
  wire::ImageIdentifiers image;  // An earlier release stored no term.
  EXPECT_FALSE(has_excluded_view(image, "SWIMMERS", views));
  EXPECT_TRUE(has_excluded_view(image, "LL", views));
  EXPECT_FALSE(has_excluded_view(image, "LL", {imaging::kAnyTerm}));
  image.set_view_position("SITETERM");
  EXPECT_FALSE(has_excluded_view(image, "SITETERM", views));
  EXPECT_TRUE(has_excluded_view(image, "SWIMMERS", views));
}

// The model "stat" has a finding of that priority, and the model "asap" likewise.
class StudyPriorityTest : public ::testing::Test {
 protected:
  static StudyRequest create_request(const std::string& model_name, bool is_positive, int64_t acceptance_time_us = 2) {
    auto version = std::make_shared<model::ModelVersion>(*client::testing::create_fake_model(1).version);
    model::Manifest& manifest = version->manifest;
    manifest.name = model_name;
    manifest.labels.resize(model::get_output_element_count(manifest.program), "other");
    manifest.labels[0] = "finding";
    manifest.thresholds.assign(manifest.labels.size(), is_positive ? -1 : 2);
    StudyRequest request = {.record = {.version = version,
                                       .acceptance_time = WallTime(WallTime::duration(acceptance_time_us)),
                                       .state = RequestState::kSucceeded,
                                       .logits_fixed_point = std::vector<int64_t>(manifest.labels.size())}};
    request.image.set_sop_instance_uid("image");
    return request;
  }
  std::pair<WorklistPriority, bool> compute_priority() const {
    const StudyPriority priority =
        compute_study_priority(findings_, study_, "", {.all_images = PacsImages{{"image", {}}}});
    return {priority.confirmed, priority.may_be_higher};
  }

  const SiteFindings findings_ = {{"stat", {{"finding", {kStat}}}}, {"asap", {{"finding", {kAsap}}}}};
  StudyState study_ = {.own_request = create_request("asap", true), .restore_time = WallTime(WallTime::duration(1))};
};

TEST_F(StudyPriorityTest, OnlyANewResultOfAnotherModelBoundsItsLostOne) {
  EXPECT_EQ(compute_priority(), std::pair(kAsap, true));
  study_.other_requests = {create_request("stat", false, /*acceptance_time_us=*/1)};
  EXPECT_EQ(compute_priority(), std::pair(kAsap, true));
  study_.other_requests = {create_request("stat", false)};
  EXPECT_EQ(compute_priority(), std::pair(kAsap, false));
  study_.other_requests[0].record.state = RequestState::kFailed;
  EXPECT_EQ(compute_priority(), std::pair(kAsap, true));
  study_.other_requests = {create_request("stat", true)};
  EXPECT_EQ(compute_priority(), std::pair(kAsap, true));
  study_.other_requests[0].is_started = true;
  EXPECT_EQ(compute_priority(), std::pair(kStat, false));
}

TEST_F(StudyPriorityTest, OutdatedResultDoesNotCountAlthoughThePacsHasItsImage) {
  for (const WallTime restore_time : {study_.restore_time, WallTime()}) {
    study_.restore_time = restore_time;
    study_.other_requests = {create_request("stat", true)};
    study_.other_requests[0].is_started = true;
    EXPECT_EQ(compute_priority(), std::pair(kStat, false));
    study_.other_requests[0].is_outdated = true;
    EXPECT_EQ(compute_priority(), std::pair(kAsap, false));
  }
}

TEST_F(StudyPriorityTest, SuccessorWithoutScoresLeavesTheSentResultAsABound) {
  study_.restore_time = {};
  study_.own_request = create_request("stat", false);
  study_.other_requests = {create_request("stat", true)};
  study_.other_requests[0].is_started = true;
  study_.other_requests[0].record.id.bytes[0] = 2;
  study_.other_requests[0].record.superseding_id = study_.own_request.record.id;
  EXPECT_EQ(compute_priority(), std::pair(kRoutine, false));
  study_.own_request.record.is_out_of_range = true;
  EXPECT_EQ(compute_priority(), std::pair(kRoutine, true));
  study_.own_request.record.is_out_of_range = false;
  study_.own_request.record.state = RequestState::kFailed;
  EXPECT_EQ(compute_priority(), std::pair(kRoutine, true));

  // The message of the next image, after that of the failed successor.
  study_.other_requests.push_back(study_.own_request);
  study_.other_requests[1].is_started = true;
  study_.own_request = create_request("stat", false);
  study_.own_request.record.id.bytes[0] = 1;
  EXPECT_EQ(compute_priority(), std::pair(kRoutine, true));
  study_.other_requests[1].record.state = RequestState::kSucceeded;
  EXPECT_EQ(compute_priority(), std::pair(kRoutine, false));
}

TEST_F(StudyPriorityTest, QueriesDoNotDependOnTheResultOfASuccessor) {
  study_.own_request.skips_query = true;
  study_.other_requests = {create_request("asap", true)};
  study_.other_requests[0].is_started = true;
  study_.other_requests[0].record.id.bytes[0] = 1;
  study_.other_requests[0].record.superseding_id = study_.own_request.record.id;
  for (const bool is_out_of_range : {false, true}) {
    study_.own_request.record.is_out_of_range = is_out_of_range;
    EXPECT_EQ(list_unconfirmed_images(study_).size(), 1);
  }
}

TEST_F(StudyPriorityTest, HighestPriorityNeedsNoOtherResult) {
  study_.own_request = create_request("stat", true);
  EXPECT_EQ(compute_priority(), std::pair(kStat, false));
}

TEST_F(StudyPriorityTest, DamagedRequestCountsAsLost) {
  study_.restore_time = {};
  EXPECT_EQ(compute_priority(), std::pair(kAsap, false));
  study_.has_damaged_request = true;
  EXPECT_EQ(compute_priority(), std::pair(kAsap, true));
}

TEST_F(StudyPriorityTest, AnotherModelOfTheImageNeedsThePacsOnlyForOtherViews) {
  study_.restore_time = {};
  study_.other_requests = {create_request("stat", true)};
  study_.other_requests[0].is_started = true;
  EXPECT_EQ(list_unconfirmed_images(study_).size(), 0);
  auto version = std::make_shared<model::ModelVersion>(*study_.other_requests[0].record.version);
  version->manifest.eligibility.views = {"PA"};
  study_.other_requests[0].record.version = version;
  EXPECT_EQ(list_unconfirmed_images(study_).size(), 1);
}

}  // namespace
}  // namespace twinfer::gateway
