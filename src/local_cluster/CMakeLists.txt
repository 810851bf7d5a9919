twinfer_add_module(local_cluster LIBRARIES twinfer_gateway twinfer_node TEST_LIBRARIES twinfer_base_testing)

# The shaper's tests measure real time, which other tests and the sanitizers' overhead would distort.
set_tests_properties(local_cluster_test PROPERTIES RUN_SERIAL TRUE)
if(TWINFER_SANITIZERS)
  set_tests_properties(local_cluster_test PROPERTIES ENVIRONMENT "GTEST_FILTER=-*WithinFivePercent")
endif()
