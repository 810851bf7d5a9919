#include "protocol/triples/triple_draft.h"

#include <gmock/gmock.h>

#include "base/testing/failed_check.h"
#include "base/testing/seeded_random.h"
#include "model/testing/test_models.h"
#include "protocol/plan.h"
#include "protocol/testing/ideal_bundle.h"

namespace twinfer::protocol {
namespace {

class TripleDraftTest : public ::testing::Test {
 protected:
  void write_first_unit() {
    Buffer message(plan_->pair_bundle->triples[0].exchange->get_message_bytes(kRole0, 0));
    drafts_[0].run_triple_round(0, 0, 0, {}, message);
  }

  const std::shared_ptr<const Plan> plan_ =
      *create_plan(model::testing::build_product_model(1).manifest.program, Mode::kPair);
  ByRole<BundleDraft> drafts_{BundleDraft(plan_->pair_bundle, kRole0), BundleDraft(plan_->pair_bundle, kRole1)};
  twinfer::testing::SeededRandom random_{1};
};

TEST_F(TripleDraftTest, NoTripleRoundRunsTwiceOrOnUncheckedOts) {
  TWINFER_EXPECT_FAILED_CHECK(write_first_unit(), "has_checked_pads");
  testing::store_ideal_pads({&drafts_[0], &drafts_[1]}, random_);
  write_first_unit();
  TWINFER_EXPECT_FAILED_CHECK(write_first_unit(), "next_round_indexes_");
}

}  // namespace
}  // namespace twinfer::protocol
