twinfer_add_module(cli LIBRARIES twinfer_client twinfer_compiler twinfer_dealer twinfer_launcher twinfer_server
                   nlohmann_json::nlohmann_json TEST_LIBRARIES twinfer_model_testing)
target_compile_definitions(twinfer_cli PUBLIC TWINFER_VERSION="${PROJECT_VERSION}")
add_executable(twinfer main.cc)
target_link_libraries(twinfer PRIVATE twinfer_cli)
