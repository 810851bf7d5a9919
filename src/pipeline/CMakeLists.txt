twinfer_add_module(pipeline SHARD_COUNT 8 LIBRARIES twinfer_protocol nlohmann_json::nlohmann_json
                   TEST_LIBRARIES twinfer_protocol_testing)
