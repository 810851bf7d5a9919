# Instruments of the fault tests. None is part of the product.
add_executable(wire_tap wire_tap.cc wire_recorder.cc)
target_link_libraries(wire_tap PRIVATE twinfer_pipeline twinfer_transport nlohmann_json::nlohmann_json)

add_library(disk_fault_shim MODULE disk_fault_shim.cc)
add_library(spool_fault_shim MODULE spool_fault_shim.cc)
add_library(exp_counter_shim MODULE exp_counter_shim.cc)
add_library(process_fault_shim MODULE process_fault_shim.cc)
add_library(vmclock_shim MODULE vmclock_shim.cc)
set_target_properties(disk_fault_shim exp_counter_shim process_fault_shim spool_fault_shim vmclock_shim
                      PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
