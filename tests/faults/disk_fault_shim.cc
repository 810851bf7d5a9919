// An LD_PRELOAD library that injects disk faults into the files under a node's `data` directory. The file `disk_fault`
// next to that directory selects the fault: "full" fails writes with ENOSPC, "failing" fails syncs with EIO, and
// "stalled" blocks syncs.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <string>

namespace {

constexpr useconds_t kStallPollIntervalUs = 10'000;

std::string read_disk_fault(int descriptor) {
  std::array<char, 4096> text{};
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  if (readlink(link.c_str(), text.data(), text.size() - 1) < 0) {
    return {};
  }
  const std::string path = text.data();
  const size_t position = path.rfind("/data/");
  if (position == std::string::npos) {
    return {};
  }
  const int file = open((path.substr(0, position) + "/disk_fault").c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) {
    return {};
  }
  const ssize_t size = read(file, text.data(), text.size());
  close(file);
  return {text.data(), size < 0 ? 0 : static_cast<size_t>(size)};
}

int sync_file(int system_call, int descriptor) {
  while (read_disk_fault(descriptor) == "stalled") {
    usleep(kStallPollIntervalUs);
  }
  if (read_disk_fault(descriptor) == "failing") {
    errno = EIO;
    return -1;
  }
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

// SQLite writes through this function.
extern "C" ssize_t pwrite64(int descriptor, const void* data, size_t size, off64_t offset) {
  if (read_disk_fault(descriptor) == "full") {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
