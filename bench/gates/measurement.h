// The cost of a sequence of gates.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "protocol/gates/gate.h"

namespace twinfer::protocol {

struct GateUse {
  std::shared_ptr<const Gate> gate;
  size_t element_count = 0;
  InputOffset input_offset = InputOffset::kAbsent;
  size_t input_count = 1;
  unsigned extra_dealer_bits = 0;
  bool is_parallel = false;  // Its flights overlap those of another gate.
};

void print_table_header(const std::string& title);
// Prints totals, and bits and nanoseconds for each of `element_count` elements.
void print_table_row(const std::string& name, const std::vector<GateUse>& uses, size_t element_count);

}  // namespace twinfer::protocol
