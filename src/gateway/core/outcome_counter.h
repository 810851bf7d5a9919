#pragma once

#include <prometheus/counter.h>
#include <prometheus/registry.h>

namespace twinfer::gateway {

// A counter with the label `outcome`, whose values are literals and so never identify a patient. Thread-safe.
class OutcomeCounter {
 public:
  OutcomeCounter(prometheus::Registry& registry, const char* name, const char* help)
      : family_(prometheus::BuildCounter().Name(name).Help(help).Register(registry)) {}

  void count_outcome(const char* outcome) { family_.Add({{"outcome", outcome}}).Increment(); }

 private:
  prometheus::Family<prometheus::Counter>& family_;
};

}  // namespace twinfer::gateway
