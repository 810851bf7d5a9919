// Follows the PDUs (PS3.8 9.3) in a connection's input to bound each DIMSE command. DCMTK buffers a command without a
// limit, and parses its sequences recursively.
#pragma once

#include <array>

#include "base/buffer.h"

namespace twinfer::gateway {

class CommandSizeLimiter {
 public:
  static constexpr size_t kMaxCommandBytes = 4096;  // A C-STORE command has about 200.

  // Returns false once a command has exceeded the limit, or a PDV its PDU.
  bool check_input(Bytes input);

 private:
  void handle_pdu_header();
  void handle_pdv_header();

  std::array<uint8_t, 6> header_{};  // Of a PDU or a PDV.
  size_t header_size_ = 0;
  size_t remaining_value_bytes_ = 0;
  size_t remaining_pdv_bytes_ = 0;  // Of the current P-DATA-TF PDU, after the current PDV.
  size_t command_bytes_ = 0;
  bool is_valid_ = true;
};

}  // namespace twinfer::gateway
