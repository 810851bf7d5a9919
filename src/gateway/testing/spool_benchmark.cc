// Eight days of 200,000 scans each on a SQLite spool with the default options, on an injected clock. It fails if a scan
// is refused, or if a result expires early or stays. It needs 5 GB in TMPDIR, which should be a tmpfs.
#include <benchmark/benchmark.h>

#include <deque>

#include "gateway/spool/request_search.h"
#include "gateway/testing/spool_fixture.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kDailyScanCount = 200'000;
constexpr size_t kDayCount = 8;
constexpr size_t kDailyStepCount = std::chrono::days(1) / kMaxClockStep;
constexpr size_t kProbeCount = 15;

double measure_ms(const std::function<void()>& operation) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  operation();
  return 1000 * to_seconds(std::chrono::steady_clock::now() - start_time);
}

class SpoolWeek : public testing::SpoolFixture {
 public:
  void TestBody() override {
    const size_t retention_step_count = options_.retention / kMaxClockStep;
    std::deque<RequestId> sampled_ids;  // One of each step, oldest first.
    for (size_t step_count = 1; step_count <= kDayCount * kDailyStepCount; ++step_count) {
      RequestId id;
      while (scan_count_ < step_count * kDailyScanCount / kDailyStepCount) {
        id = accept_scan();
      }
      deliver_results();
      sampled_ids.push_back(id);
      database_time_ = database_time_.load() + std::chrono::duration_cast<std::chrono::seconds>(kMaxClockStep);
      const SpoolUsage usage = *spool_->run_maintenance();
      if (sampled_ids.size() > retention_step_count) {
        TWINFER_CHECK(!spool_->read_request(sampled_ids[0]).is_ok() && spool_->read_request(sampled_ids[1]).is_ok());
        sampled_ids.pop_front();
      }
      if (step_count == kDailyStepCount / 200 || step_count % kDailyStepCount == 0) {
        print_probes(usage);
      }
    }
    fmt::print("opening the spool: {:.0f} ms\n", measure_ms([&] { reopen_spool(); }));
  }

 private:
  std::string get_patient_id() const { return fmt::format("P{:011}", scan_count_); }

  // With UIDs of the largest length.
  RequestId accept_scan() {
    ++scan_count_;
    const auto create_uid = [&](int level) { return fmt::format("2.25.{}{:058}", level, scan_count_); };
    const ResendIdentity identity = {get_patient_id(), create_uid(3), "attributes"};
    NewRequest request = create_request({.delivery_context = std::string(1000, 'c'), .identity = identity});
    input_seeds_.clear();
    wire::ImageIdentifiers& image = *request.origin.mutable_identifiers();
    image.set_patient_id(get_patient_id());
    image.set_accession_number("A" + get_patient_id());
    image.set_study_instance_uid(create_uid(1));
    image.set_series_instance_uid(create_uid(2));
    image.set_sop_instance_uid(create_uid(3));
    image.set_device_name("STATION 1 / A MANUFACTURER'S MODEL");
    return (*spool_->get_admission().add_instance(std::span(&request, 1), identity))[0]->record.id;
  }

  // Each has three scores and three 7x7 heat maps.
  void deliver_results() {
    for (std::vector<LeasedRequest> requests; !(requests = claim_requests()).empty();) {
      WorkReport report;
      for (const LeasedRequest& request : requests) {
        report.ended_leases.push_back({request.lease, Logits(150, -1'000'000)});
        report.ended_leases.back().history.add_attempts()->set_end_us(2'000'000);
      }
      TWINFER_CHECK(spool_->exchange_work(report)->stored_records.size() == requests.size());
    }
    while (const std::optional<LeasedReport> report = claim_report()) {
      TWINFER_CHECK(*spool_->get_reports().start_delivery(*report, std::string(300, 'r')));
      TWINFER_CHECK(spool_->get_reports().mark_delivered(*report).is_ok());
    }
  }

  void print_probes(const SpoolUsage& usage) {
    std::array<std::vector<double>, 3> times_ms;
    for (size_t index = 0; index < kProbeCount; ++index) {
      SearchResult matches;
      times_ms[0].push_back(measure_ms([&] { accept_scan(); }));
      deliver_results();
      const RequestSelector selector = {IdentifierKind::kPatientId, get_patient_id()};
      times_ms[1].push_back(measure_ms([&] { matches = *find_requests(spool_->get_database(), selector); }));
      times_ms[2].push_back(
          measure_ms([&] { TWINFER_CHECK(erase_requests(spool_->get_database(), matches)->requests.size() == 1); }));
    }
    std::ranges::for_each(times_ms, std::ranges::sort);
    fmt::print(
        "{} scans: {} of {} MiB, file {} MiB; acceptance {:.2f}, search {:.2f}, erasure {:.2f} ms (max {:.0f})\n",
        scan_count_, usage.result_bytes >> 20, options_.result_limit_bytes >> 20,
        std::filesystem::file_size(directory_ / kSpoolFileName) >> 20, times_ms[0][kProbeCount / 2],
        times_ms[1][kProbeCount / 2], times_ms[2][kProbeCount / 2], times_ms[2].back());
    std::ignore = std::fflush(stdout);
  }

  size_t scan_count_ = 0;
};

void run_week(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) {
    SpoolWeek().TestBody();
  }
}

BENCHMARK(run_week)->Iterations(1)->Unit(benchmark::kSecond);

}  // namespace
}  // namespace twinfer::gateway
