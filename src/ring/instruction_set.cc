#include "ring/instruction_set.h"

#include <cstdlib>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "ring/instruction_set.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

namespace twinfer::ring::HWY_NAMESPACE {
int64_t get_target() { return HWY_TARGET; }
}  // namespace twinfer::ring::HWY_NAMESPACE

#if HWY_ONCE
namespace twinfer::ring {

HWY_EXPORT(get_target);

Status restrict_instruction_set(std::string_view name) {
  if (name == "avx512") {
    hwy::DisableTargets(0);
  } else if (name == "avx2") {
    hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  } else if (name == "portable") {
    hwy::DisableTargets(~HWY_STATIC_TARGET);
  } else {
    return make_error(ErrorCode::kInvalidArgument, "unknown instruction set '{}', expected avx512, avx2 or portable",
                      name);
  }
  // Highway's lazy selection briefly publishes the unrestricted target, which another thread could pick up.
  hwy::GetChosenTarget().Update(hwy::SupportedTargets());
  return {};
}

Status restrict_instruction_set_from_environment() {
  constexpr const char* kVariableName = "TWINFER_INSTRUCTION_SET";
  const char* name = std::getenv(kVariableName);
  if (name == nullptr || *name == '\0') {
    return {};
  }
  const Status status = restrict_instruction_set(name);
  return status.is_ok() ? status : add_context(status.get_error(), kVariableName);
}

std::string_view get_active_target_name() { return hwy::TargetName(HWY_DYNAMIC_DISPATCH(get_target)()); }

}  // namespace twinfer::ring
#endif
