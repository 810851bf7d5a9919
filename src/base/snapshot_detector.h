// Detects that the virtual machine was restored from a memory snapshot, after which a process would repeat its bundles,
// OT state and AES-GCM nonces. The source is the hypervisor's VMClock page (linux/vmclock-abi.h), which changes before
// the restored machine runs.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace twinfer {

class SnapshotDetector {
 public:
  explicit SnapshotDetector(const std::filesystem::path& device_path);
  ~SnapshotDetector();
  SnapshotDetector(const SnapshotDetector&) = delete;
  SnapshotDetector& operator=(const SnapshotDetector&) = delete;

  // kNotFound without the device. After any error, is_restored() is always false.
  const Status& get_status() const { return status_; }
  // Since the construction. Also true after a live migration, if the hypervisor does not count restores separately.
  // Thread-safe, and makes no system call.
  bool is_restored() const;

 private:
  Status map_page(const std::filesystem::path& device_path);

  void* page_ = nullptr;
  const uint64_t* generation_ = nullptr;
  uint64_t initial_generation_ = 0;
  Status status_;
};

// Of /dev/vmclock0, from the first call on.
const SnapshotDetector& get_snapshot_detector();

// Call it after the encryption and before the write. A snapshot between this call and the write then only repeats the
// ciphertext that the original process sends.
void exit_if_restored_from_snapshot();

}  // namespace twinfer
