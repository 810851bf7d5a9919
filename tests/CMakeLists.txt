# Tests that span modules. Multi-process tests are in Python and run with pytest.
add_executable(write_test_model write_test_model.cc)
target_link_libraries(write_test_model PRIVATE twinfer_model_testing)
