// Finds a flipped bit in the machine code of this process's executable.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace twinfer::node {

// Thread-safe.
class CodeVerifier {
 public:
  CodeVerifier();

  // Aborts the process if the code has changed since the construction. Reads about 15 MB.
  void check_code() const;

 private:
  std::span<const std::byte> code_;
  uint64_t checksum_;
};

}  // namespace twinfer::node
