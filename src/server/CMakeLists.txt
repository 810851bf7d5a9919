find_package(prometheus-cpp CONFIG REQUIRED)
twinfer_add_module(server LIBRARIES twinfer_dealer twinfer_pipeline prometheus-cpp::core TEST_LIBRARIES twinfer_dealer_testing)
find_package(SQLite3 REQUIRED)
target_link_libraries(twinfer_server PUBLIC SQLite::SQLite3)
