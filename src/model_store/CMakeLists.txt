twinfer_add_module(model_store LIBRARIES twinfer_pipeline twinfer_transport twinfer_wire
                   TEST_LIBRARIES twinfer_base_testing twinfer_identity_testing twinfer_model_testing)
