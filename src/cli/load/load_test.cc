#include <gmock/gmock.h>

#include "base/testing/error_matcher.h"
#include "cli/load/load_report.h"
#include "model/testing/test_models.h"

namespace twinfer::cli {
namespace {

RequestRecord make_success(double latency_s, std::vector<int64_t> logits = {}) {
  return {.completion_time_s = latency_s,
          .response = client::Response{.status = client::RequestStatus::kSucceeded,
                                       .result = client::AttemptResult{{}, std::move(logits)}}};
}

TEST(WorkloadTest, HasTheRequestedRateAndZipfWeights) {
  const std::vector<ScheduledRequest> requests = *generate_workload("chest", 100, 1000, 1);
  EXPECT_NEAR(requests.size(), 100'000, 1500);
  EXPECT_NEAR(std::ranges::count(requests, 0, &ScheduledRequest::hospital), 23'372, 700);
  EXPECT_NEAR(std::ranges::count(requests, 39, &ScheduledRequest::hospital), 584, 120);
  EXPECT_EQ(requests, *generate_workload("chest", 100, 1000, 1));
  EXPECT_THAT(generate_workload("chest", 1e5, 1e5, 1),
              IsError(ErrorCode::kInvalidArgument, "above the limit of 5000000 requests"));
}

TEST(WorkloadTest, SkipsOtherTraceLinesAndNamesAnInvalidOne) {
  const std::string trace =
      "\xef\xbb\xbf{\"time_s\": 2, \"hospital\": 1, \"scan_index\": 7, \"model\": \"a\"}\r\n# comment\n[1]\n"
      "{\"time_s\": 0.5, \"hospital\": 0, \"scan_index\": 8, \"model\": \"b\"}\n";
  EXPECT_EQ(*parse_trace(trace), (std::vector<ScheduledRequest>{{0.5, 0, 8, "b"}, {2, 1, 7, "a"}}));
  EXPECT_THAT(
      parse_trace(trace + R"({"time_s": 1, "hospital": -1, "scan_index": 0, "model": "a"})").get_error().message,
      ::testing::HasSubstr("line 5: hospital is -1"));
}

TEST(WorkloadTest, RefusesAMalformedRequestAndAcceptsIntegersWithADecimalPoint) {
  const std::string line = R"({"time_s": 1, "hospital": 3.0, "scan_index": 7.0, "model": "a"})";
  EXPECT_EQ(*parse_trace(line), (std::vector<ScheduledRequest>{{1, 3, 7, "a"}}));
  EXPECT_THAT(parse_trace(line + "\n" + line + ",").get_error().message,
              ::testing::HasSubstr("line 2 is not valid JSON"));
  EXPECT_THAT(parse_trace(R"({"time_s": 1, "hospital": 3.5, "scan_index": 7, "model": "a"})").get_error().message,
              ::testing::HasSubstr("hospital is 3.5"));
  EXPECT_THAT(parse_trace(line + "\n" + R"({"time_s": 1, "hospital": 3, "scan_index": 7})").get_error().message,
              ::testing::HasSubstr("line 2 lacks the key model"));
}

TEST(LoadReportTest, MissesRankLast) {
  std::vector<RequestRecord> records;
  for (int latency_s = 1; latency_s <= 99; ++latency_s) {
    records.push_back(make_success(latency_s));
  }
  records.emplace_back();
  EXPECT_EQ(summarize_records(records, 1)["latency_p50_s"], 50);
  EXPECT_EQ(summarize_records(records, 1)["latency_p99_s"], 99);
  records.emplace_back();
  EXPECT_TRUE(summarize_records(records, 1)["latency_p99_s"].is_null());
  EXPECT_EQ(summarize_records(records, 1)["unanswered_count"], 2);
}

TEST(LoadReportTest, DetectsTheResultOfAnotherRequest) {
  model::CompiledModel compiled = model::testing::build_tiny_model(1);
  std::vector<RingArray> scans;
  scans.push_back(model::testing::generate_input(compiled.manifest.program, 1));
  model::Evaluator evaluator = *model::Evaluator::create(compiled.manifest.program, compiled.parameters);
  const LoadModel model = {{}, std::move(compiled), std::move(evaluator), std::move(scans)};
  std::vector<RequestRecord> records(2, make_success(1, *model.evaluator.evaluate_scan(model.create_input(0))));
  records[0].model = records[1].model = &model;
  records[1].scheduled.scan_index = 1;
  verify_results(records);
  EXPECT_FALSE(records[0].is_mismatch);
  EXPECT_EQ(summarize_records(records, 1)["mismatch_count"], 1);
}

}  // namespace
}  // namespace twinfer::cli
