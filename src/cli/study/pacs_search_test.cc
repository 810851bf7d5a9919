#include "cli/study/pacs_search.h"

#include <gmock/gmock.h>

#include "cli/study/daily_window.h"
#include "gateway/rendering/instance_header.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::cli {
namespace {

constexpr const char* kSearchedDate = "20240102";
constexpr const char* kEarlierDate = "20230601";

bool matches_range(const std::string& range, const std::string& value) {
  const std::string first = range.substr(0, range.find('-'));
  const std::string last = range.substr(range.find('-') + 1);
  return range.empty() || (!value.empty() && value >= first && (last.empty() || value <= last));
}

// One study for each of `times`. An answer has at most `limit` matches, and then ends with `truncation_status`.
struct LimitedPacs {
  std::vector<std::string> times;
  size_t limit = SIZE_MAX;
  Uint16 truncation_status = STATUS_Success;
  size_t query_count = 0;
  std::set<std::string> study_uids;
  size_t earlier_study_count = 0;  // On a day of the year before.
  bool refuses_large_answers = false;
  bool ignores_time = false;
  std::string returned_date = kSearchedDate;
  AnswerLimit answer_limit;

  Status search_day(bool assumes_study_times = true) {
    EXPECT_TRUE(imaging::initialize_dcmtk().is_ok());
    return find_studies_by_date(std::bind_front(&LimitedPacs::answer_query, this), kSearchedDate, assumes_study_times,
                                answer_limit, study_uids);
  }

  Result<gateway::QueryAnswer> answer_query(const char*, const gateway::QueryKeys& keys) {
    ++query_count;
    gateway::QueryAnswer answer;
    for (size_t index = 0; index < times.size() + earlier_study_count; ++index) {
      const bool is_earlier = index >= times.size();
      const std::string time = is_earlier ? "120000" : times[index];
      if (!matches_range(keys.at(0).second, is_earlier ? kEarlierDate : kSearchedDate) ||
          !(ignores_time || matches_range(keys.at(1).second, time))) {
        continue;
      }
      if (answer.matches.size() == limit) {
        answer.status = truncation_status;
        answer.matches.resize(refuses_large_answers ? 0 : limit);
        break;
      }
      TWINFER_RETURN_IF_ERROR(gateway::put_strings(*answer.matches.emplace_back(std::make_unique<DcmDataset>()),
                                                   {{DCM_StudyDate, is_earlier ? kEarlierDate : returned_date},
                                                    {DCM_StudyTime, time},
                                                    {DCM_StudyInstanceUID, std::to_string(index)}}));
    }
    return answer;
  }
};

// With three precisions.
std::vector<std::string> generate_study_times(size_t count) {
  std::vector<std::string> times;
  for (size_t index = 0; index < count; ++index) {
    const size_t minute = index * 617 % 1440;
    times.push_back(fmt::format("{:02}{:02}{}", minute / 60, minute % 60, std::array{"", "30", "59.5"}[index % 3]));
  }
  return times;
}

TEST(PacsSearchTest, FindsEveryStudyWhetherOrNotThePacsAdmitsATruncation) {
  for (const Uint16 status : {STATUS_Success, STATUS_FIND_Cancel, STATUS_FIND_Refused_OutOfResources}) {
    for (const size_t limit : {3, 10, 199, 200}) {
      LimitedPacs pacs = {generate_study_times(200), limit, status};
      EXPECT_TRUE(pacs.search_day().is_ok());
      EXPECT_EQ(pacs.study_uids.size(), 200) << limit;
    }
  }
}

TEST(PacsSearchTest, CompleteDayTakesOneQueryOnceALargerAnswerIsKnown) {
  for (const auto& [earlier_study_count, first_query_count] : {std::pair(0, 6), {1, 5}, {201, 3}}) {
    LimitedPacs pacs = {.times = generate_study_times(200), .earlier_study_count = size_t(earlier_study_count)};
    EXPECT_TRUE(pacs.search_day(/*assumes_study_times=*/false).is_ok());
    EXPECT_EQ(std::exchange(pacs.query_count, 0), first_query_count);
    pacs.times.pop_back();
    EXPECT_TRUE(pacs.search_day(/*assumes_study_times=*/false).is_ok());
    EXPECT_EQ(pacs.query_count, 1);
  }
}

TEST(PacsSearchTest, DayFailsIfItsSilentTruncationShowsOnlyOnOtherDates) {
  LimitedPacs untimed = {.times = generate_study_times(10), .limit = 10, .earlier_study_count = 1};
  untimed.times.emplace_back("");
  EXPECT_FALSE(untimed.search_day(/*assumes_study_times=*/false).is_ok());
  LimitedPacs simultaneous = {.times = std::vector<std::string>(20, "120000"), .limit = 10, .earlier_study_count = 1};
  EXPECT_FALSE(simultaneous.search_day().is_ok());
}

TEST(PacsSearchTest, PacsThatIgnoresStudyTimeFailsOnlyADayThatMayBeTruncated) {
  for (const size_t limit : {20, 51}) {
    LimitedPacs pacs = {.times = generate_study_times(50), .limit = limit, .ignores_time = true};
    pacs.earlier_study_count = limit == 20 ? 0 : 1;
    EXPECT_EQ(pacs.search_day().is_ok(), limit == 51);
    EXPECT_EQ(pacs.study_uids.size(), std::min<size_t>(limit, 50));
  }
}

TEST(PacsSearchTest, SplitsADayThatThePacsRefusesBeforeAnyMatch) {
  LimitedPacs pacs = {generate_study_times(200), 10, STATUS_FIND_Failed_UnableToProcess};
  pacs.refuses_large_answers = true;
  EXPECT_TRUE(pacs.search_day().is_ok());
  EXPECT_EQ(pacs.study_uids.size(), 200);
  pacs = {.times = {"000000"}, .limit = 0, .truncation_status = STATUS_FIND_Failed_UnableToProcess};
  EXPECT_FALSE(pacs.search_day().is_ok());
  EXPECT_EQ(pacs.query_count, 17);
}

TEST(PacsSearchTest, FindsAStudyWhoseDateHasTheFormerNotation) {
  LimitedPacs pacs = {.times = {"08:00:00", "09:30"}, .returned_date = "2024.01.02"};
  EXPECT_TRUE(pacs.search_day(/*assumes_study_times=*/false).is_ok());
  EXPECT_EQ(pacs.study_uids.size(), 2);
}

TEST(PacsSearchTest, TruncatedDayFailsSinceItMayHideAStudyWithoutATime) {
  for (const Uint16 status : {STATUS_Success, STATUS_FIND_Cancel}) {
    LimitedPacs pacs = {generate_study_times(20), 10, status};
    pacs.times.emplace_back("");
    EXPECT_FALSE(pacs.search_day(/*assumes_study_times=*/false).is_ok());
    EXPECT_EQ(pacs.study_uids.size(), 20);
  }
}

TEST(PacsSearchTest, FailsIfTheTimesCannotReachEveryStudy) {
  for (const char* time : {"", "120000"}) {
    for (const Uint16 status : {STATUS_Success, STATUS_FIND_Cancel}) {
      LimitedPacs pacs = {std::vector<std::string>(20, time), 10, status};
      pacs.times.insert(pacs.times.begin(), {"080000", "090000"});
      pacs.times.emplace_back("100000");
      EXPECT_FALSE(pacs.search_day().is_ok());
    }
  }
}

TEST(DailyWindowTest, MaySpanMidnight) {
  using namespace std::chrono_literals;
  const auto list_flags = [](const DailyWindow& window) {
    return std::array{window.contains_time(359min), window.contains_time(6h), window.contains_time(20h)};
  };
  EXPECT_EQ(list_flags(*DailyWindow::parse_text("20:00-06:00")), (std::array{true, false, true}));
  EXPECT_EQ(list_flags(*DailyWindow::parse_text("06:00-20:00")), (std::array{false, true, false}));
  EXPECT_EQ(list_flags(DailyWindow()), (std::array{true, true, true}));
  EXPECT_FALSE(DailyWindow::parse_text("20:00-24:00").is_ok());
}

}  // namespace
}  // namespace twinfer::cli
