// Large shares on a hospital's slow link. See Simulation::check_transfers().
#include "simulation/simulation_fixture.h"

namespace twinfer::simulation {
namespace {

class TransferTest : public SimulationTest {
 protected:
  TransferTest() { scenario_.server.node.memory_limit_bytes = size_t{2} << 30; }

  // Also requires that no share is uploaded twice.
  void run_transfers(const Transfers& transfers) {
    scenario_.transfers = transfers;
    start_simulation();
    finish_simulation();
    for (const RequestRecord& record :
         simulation_->get_hospital(scenario_.hospital_count + scenario_.pair_count).get_history()) {
      EXPECT_EQ(record.attempt_count, 1);
    }
  }
};

TEST_F(TransferTest, LargestInputAndOutputGetTheirResultOverFiveMegabits) {
  scenario_.pair_count = 2;
  run_transfers({.input_size = 2048, .mask_size = 2048});
}

TEST_F(TransferTest, DownloadStartsNoSecondAttempt) {
  scenario_.pair_count = 4;
  run_transfers({.mask_size = 832, .bandwidth_mbit_s = 10});
}

TEST_F(TransferTest, ServerKeepsTheConnectionOfAClientThatReadsLargeResults) {
  run_transfers({.mask_size = 1152, .scan_count = 2, .bandwidth_mbit_s = 20});
}

// The server with the longer handshake gets the seed.
TEST_F(TransferTest, LeaderAwaitsASlowShareWhicheverServerHasTheSeed) {
  for (const char* server_name : {"pair0-party0", "pair0-party1"}) {
    scenario_.transfers = {.input_size = 1024, .bandwidth_mbit_s = 2};
    start_simulation();
    simulation_->get_environment().internet.set_link_conditions("slow", server_name,
                                                                {.delay = std::chrono::milliseconds(20)});
    finish_simulation();
  }
}

// Together, the shares take longer than wire::kMaxTransferDuration.
TEST_F(TransferTest, BatchOfLargeResultsOnManyPairsLosesNoEvaluation) {
  scenario_.pair_count = 6;
  run_transfers({.mask_size = 1280, .scan_count = 10});
}

}  // namespace
}  // namespace twinfer::simulation
