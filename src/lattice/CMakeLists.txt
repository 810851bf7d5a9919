twinfer_add_module(lattice NO_UNITY_BUILD LIBRARIES twinfer_ring OpenSSL::Crypto TEST_LIBRARIES twinfer_ring_testing)

# The modular product needs separately rounded operations wherever the source does not fuse them.
target_compile_options(twinfer_lattice PRIVATE -ffp-contract=off -fno-fast-math)

if(NOT TWINFER_SANITIZERS)
  add_test(NAME lattice_constant_time_test
           COMMAND valgrind --quiet --suppressions=${CMAKE_CURRENT_SOURCE_DIR}/constant_time.supp
                   $<TARGET_FILE:lattice_test> --gtest_filter=ConstantTimeTest.*)
endif()
