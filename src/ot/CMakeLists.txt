pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
twinfer_add_module(ot NO_UNITY_BUILD LIBRARIES twinfer_ring PkgConfig::sodium TEST_LIBRARIES twinfer_ring_testing)

if(NOT TWINFER_SANITIZERS)
  add_test(NAME ot_constant_time_test COMMAND valgrind --quiet $<TARGET_FILE:ot_test> --gtest_filter=ConstantTimeTest.*)
endif()
