// A spool in a temporary directory, and requests for a small model whose inputs follow from their ids.
#pragma once

#include <gtest/gtest.h>

#include "base/testing/seeded_random.h"
#include "client/testing/fake_pair.h"
#include "gateway/spool.h"
#include "model/testing/test_models.h"

namespace twinfer::gateway::testing {

class SpoolFixture : public ::testing::Test {
 protected:
  SpoolFixture() {
    models_.push_back(client::testing::create_fake_model(1));
    reopen_spool();
  }
  ~SpoolFixture() override { std::filesystem::remove_all(directory_); }

  void reopen_spool(const SpoolOptions& options = {}) {
    spool_.reset();
    spool_ = *Spool::open_directory(directory_, options);
  }

  RequestRecord create_record(Priority priority = Priority::kLive) {
    return {.id = RequestId::generate(random_),
            .version = models_[0].version,
            .priority = priority,
            .acceptance_time = WallTime(std::chrono::hours(500'000)),
            .timeout = request_timeout_};
  }

  RequestRecord add_request(Priority priority = Priority::kLive, std::string_view delivery_context = {}) {
    const RequestRecord record = create_record(priority);
    return spool_->add_request(record, generate_input(record), std::nullopt, delivery_context)->record;
  }

  static RingArray generate_input(const RequestRecord& record) {
    return model::testing::generate_input(record.version->manifest.program,
                                          std::bit_cast<std::array<uint64_t, 2>>(record.id.bytes)[0]);
  }

  std::vector<int64_t> compute_reference(const RequestRecord& record) const {
    return *models_[0].evaluator.evaluate_scan(generate_input(record));
  }

  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / ("twinfer-spool-" + RequestId::generate(get_system_random()).to_hex());
  twinfer::testing::SeededRandom random_{1};
  std::vector<client::testing::FakeModel> models_;
  Duration request_timeout_ = std::chrono::seconds(600);
  std::shared_ptr<Spool> spool_;
};

}  // namespace twinfer::gateway::testing
