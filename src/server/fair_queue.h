// The order in which matched attempts are admitted: round robin over hospitals, and by priority class and then
// arrival within a hospital.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "base/ids.h"

namespace twinfer::server {

class FairQueue {
 public:
  // A lower `rank` is served first within its hospital.
  void push_attempt(const std::string& hospital_name, int rank, AttemptId attempt_id);
  void remove_attempt(const std::string& hospital_name, AttemptId attempt_id);

  // Removes the first attempt that satisfies `is_admissible`, and moves its hospital to the end of the rotation.
  std::optional<AttemptId> pop_attempt(const std::function<bool(AttemptId)>& is_admissible);

 private:
  struct HospitalQueue {
    std::string name;
    std::multimap<int, AttemptId> attempts;  // Not empty.
  };

  std::list<HospitalQueue> rotation_;
};

}  // namespace twinfer::server
