// An LD_PRELOAD library that two environment variables control:
//
// - While the file THREAD_FAULT_FILE exists, no thread can be created, as under a task limit.
// - WALL_CLOCK_OFFSET_S is added to the wall clock.
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <ctime>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, concurrency-mt-unsafe): the C library's names are
// reserved, and no thread changes the environment.
extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*),
                              void* argument) noexcept {
  static const auto kOriginalCreate = reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  const char* path = std::getenv("THREAD_FAULT_FILE");
  return path != nullptr && access(path, F_OK) == 0 ? EAGAIN : kOriginalCreate(thread, attributes, function, argument);
}

extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  static const auto kOriginalGetTime = reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = kOriginalGetTime(clock_id, time);
  if (const char* offset = std::getenv("WALL_CLOCK_OFFSET_S"); offset != nullptr && clock_id == CLOCK_REALTIME) {
    time->tv_sec += std::strtol(offset, nullptr, 10);
  }
  return result;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name, concurrency-mt-unsafe)
