twinfer_add_module(protocol NO_UNITY_BUILD SHARD_COUNT 11 LIBRARIES twinfer_model absl::flat_hash_map absl::inlined_vector
                   TEST_LIBRARIES twinfer_base_testing twinfer_model_testing rapidcheck)
