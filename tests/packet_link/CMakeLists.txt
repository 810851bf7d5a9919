# The packet-level link of tests and benchmarks, which tests/harness/packet_link.py sets up.
add_executable(packet_link main.cc)
target_link_libraries(packet_link PRIVATE twinfer_base nlohmann_json::nlohmann_json)

add_executable(packet_link_test link_model_test.cc)
target_link_libraries(packet_link_test PRIVATE twinfer_base GTest::gmock_main)
add_test(NAME packet_link_test COMMAND packet_link_test)
