#include "ot/base_ot.h"

#include <set>

#include "ot/testing/local_run.h"

namespace twinfer::ot {
namespace {

using testing::get_violation;
using ::testing::HasSubstr;

constexpr Point kIdentity{};
constexpr Point kInvalidPoint{Block{1, 0}};  // A negative field element.

class BaseOtTest : public ::testing::Test {
 protected:
  UniformBits generate_bits() {
    UniformBits bits;
    random_.fill_bytes(get_mutable_bytes(bits));
    return bits;
  }

  twinfer::testing::SeededRandom random_{1};
  const Group& group_ = get_ristretto255();
  const Context context_{};
  const BaseOt ot_{group_, context_, 1};
  const Scalar offer_scalar_ = group_.map_to_scalar(generate_bits());
  const Point offer_ = group_.multiply_generator(offer_scalar_);
  const Scalar scalar_ = group_.map_to_scalar(generate_bits());
  std::array<Block, 2> keys_{};
  Block chosen_key_{};
};

TEST_F(BaseOtTest, TheProductionParametersUseRistretto255) {
  // The generator's encoding in RFC 9496, appendix A.1.
  EXPECT_EQ(fmt::format(
                "{:02x}",
                fmt::join(get_bytes(get_ferret_b12_parameters().base_ot_group->multiply_generator({Block{1, 0}})), "")),
            "e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76");
}

TEST_F(BaseOtTest, TheChoosingPartyGetsOnlyTheChosenKey) {
  for (const uint64_t choice : {0, 1}) {
    const PointPair request = ot_.create_request(choice, scalar_, generate_bits());
    ASSERT_TRUE(ot_.derive_both_keys(offer_scalar_, offer_, request, keys_).is_ok());
    ASSERT_TRUE(ot_.derive_chosen_key(choice, scalar_, request, offer_, chosen_key_).is_ok());
    EXPECT_EQ(chosen_key_, keys_[choice]);
    ASSERT_TRUE(ot_.derive_chosen_key(1 - choice, scalar_, request, offer_, chosen_key_).is_ok());
    EXPECT_NE(chosen_key_, keys_[0]);
    EXPECT_NE(chosen_key_, keys_[1]);
  }
}

// One offer serves all OTs, so only the hashes separate them.
TEST_F(BaseOtTest, ARepeatedRequestOfEqualPointsGivesDistinctKeys) {
  const Point point = group_.map_to_point(generate_bits());
  std::set<uint64_t> seen;
  for (const Context& context : {context_, Context{{Block{1, 0}}}}) {
    for (const uint8_t index : {1, 2}) {
      ASSERT_TRUE(
          (BaseOt{group_, context, index}.derive_both_keys(offer_scalar_, offer_, {point, point}, keys_).is_ok()));
      seen.insert({keys_[0].low, keys_[1].low});
    }
  }
  EXPECT_EQ(seen.size(), 8U);
}

TEST_F(BaseOtTest, RefusesInvalidPointsAndTheIdentity) {
  const PointPair request = ot_.create_request(0, scalar_, generate_bits());
  for (const Point& offer : {kIdentity, kInvalidPoint}) {
    EXPECT_THAT(get_violation(ot_.derive_chosen_key(0, scalar_, request, offer, chosen_key_)), HasSubstr("base OT 1"));
  }
  // Without y g, the chosen point cancels the hash.
  const Point cancelling_point = group_.subtract_points(request[0], group_.multiply_generator(scalar_)).value();
  for (const PointPair& points :
       {PointPair{kInvalidPoint, request[1]}, {request[0], kInvalidPoint}, {cancelling_point, request[1]}}) {
    EXPECT_THAT(get_violation(ot_.derive_both_keys(offer_scalar_, offer_, points, keys_)), HasSubstr("base OT 1"));
  }
}

}  // namespace
}  // namespace twinfer::ot
