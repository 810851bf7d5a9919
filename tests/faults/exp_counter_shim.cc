// A library for LD_PRELOAD that counts the calls of exp(), and prints the counts when the process exits. It shows which
// thread computes a result's scores, without measuring time.
#include <dlfcn.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>

namespace {

std::atomic<size_t> main_thread_call_count = 0;
std::atomic<size_t> other_thread_call_count = 0;

[[gnu::destructor]] void print_call_counts() {
  std::fprintf(stderr, "exp() calls: %zu on the main thread, %zu on others\n", main_thread_call_count.load(),
               other_thread_call_count.load());
}

}  // namespace

extern "C" double exp(double value) noexcept {
  static const auto kOriginalExp = reinterpret_cast<double (*)(double)>(dlsym(RTLD_NEXT, "exp"));
  ++(gettid() == getpid() ? main_thread_call_count : other_thread_call_count);
  return kOriginalExp(value);
}
