twinfer_add_module(model LIBRARIES twinfer_identity twinfer_imaging twinfer_proto twinfer_ring nlohmann_json::nlohmann_json
                   TEST_LIBRARIES twinfer_base_testing)
