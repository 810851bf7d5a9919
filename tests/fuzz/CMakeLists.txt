# Only the `fuzz` preset has libFuzzer. The other presets compile the targets, so that they are linted and stay valid.
add_library(fuzz_targets OBJECT file_targets.cc fleet_targets.cc framing_targets.cc hospital_targets.cc main.cc
            message_targets.cc ${PROJECT_SOURCE_DIR}/src/cli/field_output.cc ${PROJECT_SOURCE_DIR}/src/cli/load/workload.cc
            ${PROJECT_SOURCE_DIR}/src/cli/study/study_file.cc)
target_include_directories(fuzz_targets PRIVATE ${PROJECT_SOURCE_DIR}/tests)
find_package(simdjson REQUIRED)
target_link_libraries(fuzz_targets PUBLIC twinfer_compiler twinfer_gateway twinfer_server_testing twinfer_model_testing
                      simdjson::simdjson ${CSV_LIBRARY})
if(TWINFER_SANITIZERS MATCHES "fuzzer")
  add_executable(fuzz)
  target_link_libraries(fuzz PRIVATE fuzz_targets)
  target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
endif()
