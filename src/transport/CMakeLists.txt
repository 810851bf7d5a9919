twinfer_add_module(transport LIBRARIES twinfer_config twinfer_proto OpenSSL::SSL
                   TEST_LIBRARIES twinfer_base_testing twinfer_identity_testing)
