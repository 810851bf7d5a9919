#include "node/code_verifier.h"

#include <link.h>
#include <sys/mman.h>

#include "base/check.h"
#include "ring/elementwise.h"

namespace twinfer::node {
namespace {

std::span<const std::byte> find_code_segment() {
  std::span<const std::byte> code;
  // The first object is the executable.
  const auto visit_object = [](dl_phdr_info* object, size_t /*size*/, void* output) {
    for (const ElfW(Phdr) & header : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (header.p_type == PT_LOAD && (header.p_flags & PF_X) != 0) {
        // NOLINTNEXTLINE(performance-no-int-to-ptr)
        const auto* start = reinterpret_cast<const std::byte*>(object->dlpi_addr + header.p_vaddr);
        *static_cast<std::span<const std::byte>*>(output) = {start, header.p_memsz};
      }
    }
    return 1;
  };
  dl_iterate_phdr(visit_object, &code);
  return code;
}

}  // namespace

CodeVerifier::CodeVerifier() : code_(find_code_segment()), checksum_(ring::compute_byte_checksum(code_)) {}

void CodeVerifier::check_code() const {
  const bool is_intact = ring::compute_byte_checksum(code_) == checksum_;
  if (!is_intact) {
    // The next start would otherwise get the damaged page from the page cache.
    madvise(const_cast<std::byte*>(code_.data()), code_.size(), MADV_PAGEOUT);
  }
  check_memory_integrity(is_intact, "the executable");
}

}  // namespace twinfer::node
