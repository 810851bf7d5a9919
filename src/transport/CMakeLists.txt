twinfer_add_module(transport LIBRARIES twinfer_config twinfer_proto OpenSSL::SSL IPSec_MB
                   TEST_LIBRARIES twinfer_base_testing twinfer_identity_testing)
# Asio 1.22 detects aligned_alloc depending on the order of includes, so one file could free another's memory with the
# wrong function.
target_compile_definitions(twinfer_transport PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
