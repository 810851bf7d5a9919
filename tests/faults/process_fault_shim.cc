// An LD_PRELOAD library for a task limit: while the file THREAD_FAULT_FILE exists, no thread can be created.
#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, concurrency-mt-unsafe): the C library's names are
// reserved, and no thread changes the environment.
extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*),
                              void* argument) noexcept {
  static const auto kOriginalCreate = reinterpret_cast<decltype(&pthread_create)>(dlsym(RTLD_NEXT, "pthread_create"));
  const char* path = std::getenv("THREAD_FAULT_FILE");
  return path != nullptr && access(path, F_OK) == 0 ? EAGAIN : kOriginalCreate(thread, attributes, function, argument);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name, concurrency-mt-unsafe)
