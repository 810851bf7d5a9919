// Runs under Valgrind's Memcheck, as the CTest test ot_constant_time_test. The seeds count as uninitialized, so
// Memcheck reports every branch and address that depends on delta, a key, a choice bit or a punctured position.
// Valgrind has no VAES, so it runs the kernels with one lane. The group is the test group: libsodium branches on a
// point's validity.
#include <valgrind/memcheck.h>

#include "ot/testing/local_run.h"
#include "ring/testing/targets.h"

namespace twinfer::ot {
namespace {

Seed create_secret_seed(uint8_t value) {
  Seed seed{{value}};
  VALGRIND_MAKE_MEM_UNDEFINED(&seed, sizeof(seed));
  return seed;
}

void publish_message(MessageKind /*kind*/, size_t /*index*/, Bytes message) {
  VALGRIND_MAKE_MEM_DEFINED(message.data(), message.size());
}

TEST(ConstantTimeTest, OnlyTheOutcomeOfEachCheckDependsOnASecret) {
  if (RUNNING_ON_VALGRIND == 0) {
    GTEST_SKIP() << "requires Valgrind";
  }
  ring::testing::for_each_target([] {
    const unsigned error_count = VALGRIND_COUNT_ERRORS;
    BasePair bases = *run_local_bootstrap(testing::get_test_parameters(), {}, create_secret_seed(1),
                                          create_secret_seed(2), publish_message);
    EXPECT_EQ(VALGRIND_COUNT_ERRORS - error_count, 1U);
    VALGRIND_MAKE_MEM_DEFINED(&bases.receiver.matrix_key, sizeof(Block));  // Its seed was in the response.
    const PadSink sink{[](size_t, const PadBatch&) {}, [](size_t) { return kMaxPadWordCount; }};
    for (const unsigned check_count : {2U, 3U}) {
      bases =
          *run_local_extension(std::move(bases), 1, create_secret_seed(check_count + 1), sink, sink, publish_message);
      EXPECT_EQ(VALGRIND_COUNT_ERRORS - error_count, check_count);
    }
  });
}

}  // namespace
}  // namespace twinfer::ot
