twinfer_add_module(client SHARD_COUNT 2 LIBRARIES twinfer_config twinfer_model twinfer_placement twinfer_transport twinfer_usage
                   TEST_LIBRARIES twinfer_model_testing twinfer_server_testing twinfer_transport_testing)
set_source_files_properties(fleet_reporter.cc PROPERTIES COMPILE_DEFINITIONS TWINFER_VERSION="${PROJECT_VERSION}")
