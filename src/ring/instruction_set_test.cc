#include "ring/instruction_set.h"

#include <gmock/gmock.h>
#include <hwy/targets.h>

namespace twinfer::ring {
namespace {

TEST(InstructionSetTest, RestrictsDispatch) {
  const std::string_view best_target_name = get_active_target_name();
  ASSERT_TRUE(restrict_instruction_set("portable").is_ok());
  EXPECT_EQ(get_active_target_name(), hwy::TargetName(HWY_STATIC_TARGET));
  ASSERT_TRUE(restrict_instruction_set("avx2").is_ok());
  EXPECT_EQ(get_active_target_name(), best_target_name.starts_with("AVX") ? "AVX2" : best_target_name);
  ASSERT_TRUE(restrict_instruction_set("avx512").is_ok());
  EXPECT_EQ(get_active_target_name(), best_target_name);
}

TEST(InstructionSetTest, NamesTheVariableAndAnUnknownValue) {
  setenv("TWINFER_INSTRUCTION_SET", "sse9", 1);
  const Status status = restrict_instruction_set_from_environment();
  unsetenv("TWINFER_INSTRUCTION_SET");
  EXPECT_THAT(status.get_error().message,
              ::testing::StartsWith("TWINFER_INSTRUCTION_SET: unknown instruction set 'sse9'"));
  EXPECT_TRUE(restrict_instruction_set_from_environment().is_ok());
}

}  // namespace
}  // namespace twinfer::ring
