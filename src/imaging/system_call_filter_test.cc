#include "imaging/system_call_filter.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <stdexcept>

namespace twinfer::imaging {
namespace {

// The call is made in a child process that has the filter.
void expect_errno(int expected_errno, long number, long first_argument, long second_argument, long third_argument) {
  const auto run_child = [&] {
    TWINFER_CHECK(install_system_call_filter().is_ok());
    const int error = syscall(number, first_argument, second_argument, third_argument) < 0 ? errno : 0;
    syscall(SYS_exit_group, error);  // A sanitizer's exit handlers need further system calls.
  };
  EXPECT_EXIT(run_child(), ::testing::ExitedWithCode(expected_errno), "") << "system call " << number;
}

TEST(SystemCallFilterDeathTest, DeniesFilesSocketsProgramsAndSignalsToOtherProcesses) {
  expect_errno(0, SYS_getpid, 0, 0, 0);
  expect_errno(EPERM, SYS_openat, AT_FDCWD, reinterpret_cast<long>("/proc/self/exe"), O_RDONLY);
  expect_errno(EPERM, SYS_socket, AF_UNIX, SOCK_STREAM, 0);
  expect_errno(EPERM, SYS_execve, reinterpret_cast<long>(""), 0, 0);
  expect_errno(EPERM, SYS_tgkill, getpid(), getpid(), 0);  // The null signal, to the test's own process.
}

TEST(SystemCallFilterDeathTest, AllowsExceptionsAndVirtualCalls) {
  const auto run_child = [] {
    TWINFER_CHECK(install_system_call_filter().is_ok());
    try {
      throw std::range_error("A");
    } catch (const std::exception& exception) {
      syscall(SYS_exit_group, exception.what()[0]);
    }
  };
  EXPECT_EXIT(run_child(), ::testing::ExitedWithCode('A'), "");
}

}  // namespace
}  // namespace twinfer::imaging
