find_package(tomlplusplus REQUIRED)
twinfer_add_module(config LIBRARIES twinfer_identity twinfer_proto absl::strings tomlplusplus::tomlplusplus
                   TEST_LIBRARIES twinfer_base_testing)
