#include "imaging/system_call_filter.h"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstddef>
#include <system_error>
#include <vector>

namespace twinfer::imaging {
namespace {

constexpr sock_filter kAllow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
constexpr sock_filter kDeny = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM);

sock_filter load_word(uint32_t offset) { return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset); }
sock_filter skip_next_if_equal(uint32_t value) { return BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 1, 0); }
sock_filter skip_next_unless_equal(uint32_t value) { return BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, 1); }

}  // namespace

Status install_system_call_filter() {
  std::vector<sock_filter> instructions = {load_word(offsetof(seccomp_data, arch)),
                                           skip_next_if_equal(AUDIT_ARCH_X86_64), kDeny,
                                           load_word(offsetof(seccomp_data, nr))};
  for (const uint32_t number : {SYS_recvfrom,        SYS_sendto,        SYS_poll,           SYS_write,
                                SYS_close,           SYS_brk,           SYS_mmap,           SYS_mremap,
                                SYS_mprotect,        SYS_munmap,        SYS_madvise,        SYS_futex,
                                SYS_alarm,           SYS_clock_gettime, SYS_gettimeofday,   SYS_getpid,
                                SYS_gettid,          SYS_rt_sigaction,  SYS_rt_sigprocmask, SYS_rt_sigreturn,
                                SYS_restart_syscall, SYS_sigaltstack,   SYS_exit_group}) {
    instructions.insert(instructions.end(), {skip_next_unless_equal(number), kAllow});
  }
#ifdef __SANITIZE_ADDRESS__
  // That build includes UBSan, which tests whether an object's vptr is readable by writing it to a pipe.
  instructions.insert(instructions.end(), {skip_next_unless_equal(SYS_pipe2), kAllow});
#endif
  // abort() signals its own process.
  instructions.insert(instructions.end(),
                      {skip_next_if_equal(SYS_tgkill), kDeny, load_word(offsetof(seccomp_data, args)),
                       skip_next_if_equal(getpid()), kDeny, kAllow});
  const sock_fprog program = {static_cast<uint16_t>(instructions.size()), instructions.data()};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1L, 0L, 0L, 0L) != 0 ||
      (prctl(PR_SET_SECCOMP, long{SECCOMP_MODE_FILTER}, &program) != 0 && errno != EINVAL)) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot install the seccomp filter: {}",
                      std::generic_category().message(errno));
  }
  return {};
}

}  // namespace twinfer::imaging
