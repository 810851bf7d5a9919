// A checksum of a plan's memory. It includes addresses, so it is valid only for that object in that process.
#pragma once

#include <functional>
#include <memory>

#include "ring/elementwise.h"

namespace twinfer::protocol {

struct Plan;

template <typename T>
uint64_t compute_object_checksum(const T& object) {
  return ring::compute_array_checksum(std::span(&object, 1));
}

// A std::function that can sum the captures of its immutable closure.
template <typename Signature>
class PlanFunction : public std::function<Signature> {
 public:
  PlanFunction() = default;
  template <typename Closure>
  requires(!std::is_same_v<Closure, PlanFunction>) PlanFunction(Closure closure)
      : std::function<Signature>(std::move(closure)), compute_checksum_([](const PlanFunction& function) {
          return compute_object_checksum(*function.template target<Closure>());
        }) {}

  uint64_t compute_checksum() const { return compute_checksum_(*this); }

 private:
  uint64_t (*compute_checksum_)(const PlanFunction&) = nullptr;
};

// Returns the checksum of a gate or a table that closures refer to.
using TableChecksum = std::function<uint64_t()>;

uint64_t compute_plan_checksum(const Plan& plan);

// Aborts the process if `plan` has changed since its creation. No result that depends on it may leave before.
void check_plan_memory_integrity(const Plan& plan);

}  // namespace twinfer::protocol
