// A library for LD_PRELOAD that opens the file VMCLOCK_FILE instead of /dev/vmclock0, so that a test can act as the
// hypervisor.
#include <linux/fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdarg>
#include <cstdlib>
#include <cstring>

extern "C" int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, int) : 0;
  va_end(arguments);
  if (std::strcmp(path, "/dev/vmclock0") == 0) {
    path = std::getenv("VMCLOCK_FILE");  // NOLINT(concurrency-mt-unsafe): no thread changes it
  }
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}
