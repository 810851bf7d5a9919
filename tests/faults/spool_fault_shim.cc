// An LD_PRELOAD library for faults of a gateway's SQLite spool, beside those of disk_fault_shim.cc. A file next to the
// node's `data` directory selects each fault:
//
// - `fail_reads`: reads of the spool fail with EIO.
// - `volume_bytes`: the spool's files are on a volume of the size in this file.
// - `fatal_sync_number`: the process is killed in place of the sync with this number, which counts from 1. The
//   request log's syncs do not count, since its thread makes them at any time.
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <string>

namespace {

namespace fs = std::filesystem;

std::string read_descriptor_path(int descriptor) {
  std::error_code error;
  return fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
}

// 0 if `path` is outside a data directory, or if the fault's file is absent.
int64_t read_fault_value(const std::string& path, const std::string& fault_name) {
  int64_t value = 0;
  if (const size_t position = (path + "/").rfind("/data/"); position != std::string::npos) {
    std::ifstream(path.substr(0, position + 1) + fault_name) >> value;
  }
  return value;
}

int64_t count_used_bytes(const fs::path& path) {
  int64_t byte_count = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(path.parent_path())) {
    struct stat attributes {};
    stat(entry.path().c_str(), &attributes);
    byte_count += attributes.st_size;
  }
  return byte_count;
}

// A directory's sync belongs to the file that the same thread has synced last.
bool is_request_log_sync(const fs::path& path) {
  thread_local bool is_request_log = false;
  if (!fs::is_directory(path)) {
    is_request_log = path.extension().string().starts_with(".requests");
  }
  return is_request_log;
}

int sync_or_kill(int system_call, int descriptor) {
  static int64_t sync_count = 0;
  const std::string path = read_descriptor_path(descriptor);
  const int64_t fatal_number = read_fault_value(path, "fatal_sync_number");
  if (fatal_number != 0 && !is_request_log_sync(path) && ++sync_count == fatal_number) {
    kill(getpid(), SIGKILL);
  }
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int fsync(int descriptor) { return sync_or_kill(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_or_kill(SYS_fdatasync, descriptor); }

extern "C" ssize_t pread64(int descriptor, void* data, size_t size, off64_t offset) {
  if (read_fault_value(read_descriptor_path(descriptor), "fail_reads") != 0) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, data, size, offset);
}

extern "C" ssize_t pwrite64(int descriptor, const void* data, size_t size, off64_t offset) {
  const std::string path = read_descriptor_path(descriptor);
  const int64_t volume_bytes = read_fault_value(path, "volume_bytes");
  struct stat attributes {};
  fstat(descriptor, &attributes);
  const int64_t growth_bytes = offset + static_cast<int64_t>(size) - attributes.st_size;
  if (volume_bytes != 0 && growth_bytes > 0 && count_used_bytes(path) + growth_bytes > volume_bytes) {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

extern "C" int statvfs(const char* path, struct statvfs* volume) noexcept {
  const int64_t volume_bytes = read_fault_value(path, "volume_bytes");
  if (volume_bytes == 0) {
    return statvfs64(path, reinterpret_cast<struct statvfs64*>(volume));
  }
  *volume = {};
  volume->f_frsize = 1;
  volume->f_blocks = volume_bytes;
  volume->f_bfree = volume->f_bavail = std::max<int64_t>(volume_bytes - count_used_bytes(path), 0);
  return 0;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
