// A library for LD_PRELOAD that counts the calls of exp(), and prints the counts when the process exits. It shows which
// thread computes a result's scores, without measuring time. While the file EXP_STALL_FILE exists, a thread stalls
// within each kStallPeriod calls.
#include <dlfcn.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>

namespace {

constexpr size_t kStallPeriod = 50'000;

std::atomic<size_t> main_thread_call_count = 0;
std::atomic<size_t> other_thread_call_count = 0;

[[gnu::destructor]] void print_call_counts() {
  std::fprintf(stderr, "exp() calls: %zu on the main thread, %zu on others\n", main_thread_call_count.load(),
               other_thread_call_count.load());
}

void stall_while_file_exists() {
  const char* path = std::getenv("EXP_STALL_FILE");  // NOLINT(concurrency-mt-unsafe): no thread changes it
  if (path == nullptr || access(path, F_OK) != 0) {
    return;
  }
  std::fputs("exp() has stalled\n", stderr);
  while (access(path, F_OK) == 0) {
    usleep(10'000);
  }
}

}  // namespace

extern "C" double exp(double value) noexcept {
  static const auto kOriginalExp = reinterpret_cast<double (*)(double)>(dlsym(RTLD_NEXT, "exp"));
  ++(gettid() == getpid() ? main_thread_call_count : other_thread_call_count);
  if (thread_local size_t call_count = 0; ++call_count % kStallPeriod == 0) {
    stall_while_file_exists();
  }
  return kOriginalExp(value);
}
