find_package(prometheus-cpp CONFIG REQUIRED)
twinfer_add_module(node LIBRARIES twinfer_config twinfer_pipeline twinfer_transport nlohmann_json::nlohmann_json
                   prometheus-cpp::core TEST_LIBRARIES twinfer_base_testing)
target_compile_definitions(twinfer_node PUBLIC TWINFER_VERSION="${PROJECT_VERSION}")
