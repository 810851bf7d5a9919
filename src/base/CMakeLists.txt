twinfer_add_module(base LIBRARIES absl::any_invocable spdlog::spdlog OpenSSL::Crypto Threads::Threads)
