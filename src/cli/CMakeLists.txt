twinfer_add_module(cli LIBRARIES twinfer_client twinfer_compiler twinfer_dealer twinfer_gateway twinfer_local_cluster twinfer_server
                   absl::strings absl::time nlohmann_json::nlohmann_json TEST_LIBRARIES twinfer_model_testing)
find_package(simdjson REQUIRED)
target_link_libraries(twinfer_cli PRIVATE simdjson::simdjson ${CSV_LIBRARY})
add_executable(twinfer main.cc)
target_link_libraries(twinfer PRIVATE twinfer_cli)
# Where the archive of scripts/package keeps its libraries. Unlike DT_RUNPATH, DT_RPATH also covers their dependencies.
target_link_options(twinfer PRIVATE LINKER:--disable-new-dtags)
set_target_properties(twinfer PROPERTIES BUILD_RPATH "$ORIGIN/../lib/twinfer")
