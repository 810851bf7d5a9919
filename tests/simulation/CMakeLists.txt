add_library(twinfer_simulation STATIC cluster.cc faults.cc hospital.cc malformed_client.cc memory_account.cc process.cc
            scenario.cc simulation.cc vendor.cc wire_checker.cc)
target_include_directories(twinfer_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(twinfer_simulation PUBLIC twinfer_client twinfer_server_testing twinfer_model_testing)
# See memory_account.cc.
target_link_options(twinfer_simulation PUBLIC LINKER:--wrap=_ZN7twinfer8internal15allocate_secretEm
                    LINKER:--wrap=_ZN7twinfer8internal13wipe_and_freeEPvm)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE twinfer_simulation)
