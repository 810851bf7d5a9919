twinfer_add_module(base LIBRARIES absl::any_invocable absl::strings spdlog::spdlog OpenSSL::Crypto Threads::Threads)
target_compile_definitions(base_test PRIVATE TWINFER_SANITIZERS="${TWINFER_SANITIZERS}")
# The simulator wraps its functions at link time, which misses calls within a translation unit.
set_source_files_properties(buffer.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
