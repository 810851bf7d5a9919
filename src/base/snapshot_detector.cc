#include "base/snapshot_detector.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <system_error>

namespace twinfer {
namespace {

// The fields of `struct vmclock_abi`, which is little-endian.
struct VmClockPage {
  uint32_t magic;
  uint32_t byte_count;
  uint64_t unused_header;
  uint64_t disruption_marker;  // Changes at each restore and each live migration.
  uint64_t flags;
  uint64_t unused_clock_fields[9];
  uint64_t generation_counter;  // Changes at each restore. Needs kHasGenerationCounter.
};
static_assert(offsetof(VmClockPage, generation_counter) == 104);

constexpr uint32_t kVmClockMagic = 0x4b4c4356;
constexpr uint64_t kHasGenerationCounter = uint64_t{1} << 8;

}  // namespace

SnapshotDetector::SnapshotDetector(const std::filesystem::path& device_path) { status_ = map_page(device_path); }

SnapshotDetector::~SnapshotDetector() {
  if (page_ != nullptr) {
    munmap(page_, sizeof(VmClockPage));
  }
}

Status SnapshotDetector::map_page(const std::filesystem::path& device_path) {
  const int descriptor = open(device_path.c_str(), O_RDONLY | O_CLOEXEC);
  void* address =
      descriptor < 0 ? MAP_FAILED : mmap(nullptr, sizeof(VmClockPage), PROT_READ, MAP_SHARED, descriptor, 0);
  const int error_number = errno;
  if (descriptor >= 0) {
    close(descriptor);
  }
  if (address == MAP_FAILED) {
    return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoFailure, "cannot map {}: {}",
                      device_path.string(), std::generic_category().message(error_number));
  }
  page_ = address;
  const auto& page = *static_cast<const VmClockPage*>(page_);
  if (page.magic != kVmClockMagic) {
    return make_error(ErrorCode::kIoFailure, "{} has the magic {:#x}, expected {:#x}", device_path.string(), page.magic,
                      kVmClockMagic);
  }
  generation_ = (page.flags & kHasGenerationCounter) != 0 ? &page.generation_counter : &page.disruption_marker;
  initial_generation_ = __atomic_load_n(generation_, __ATOMIC_SEQ_CST);
  return {};
}

bool SnapshotDetector::is_restored() const {
  return generation_ != nullptr && __atomic_load_n(generation_, __ATOMIC_SEQ_CST) != initial_generation_;
}

const SnapshotDetector& get_snapshot_detector() {
  // Never destroyed, since other threads may still write while the process exits.
  static const auto* const kDetector = new SnapshotDetector("/dev/vmclock0");
  return *kDetector;
}

void exit_if_restored_from_snapshot() {
  if (get_snapshot_detector().is_restored()) {
    spdlog::critical(
        "exiting: the machine was restored from a memory snapshot, so the process would repeat its secrets");
    std::_Exit(EXIT_FAILURE);
  }
}

}  // namespace twinfer
