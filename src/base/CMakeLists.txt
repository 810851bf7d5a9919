twinfer_add_module(base LIBRARIES absl::any_invocable spdlog::spdlog OpenSSL::Crypto Threads::Threads)
target_compile_definitions(base_test PRIVATE TWINFER_SANITIZERS="${TWINFER_SANITIZERS}")
