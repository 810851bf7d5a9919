# A manifest shows no exact function of the weights.
add_test_mutant(exact_truncation_minimum compiler TruncationPublishesOnlyBitCounts compiler/weightless_lowering.cc
                "std::bit_ceil<uint64_t>(-exact_minimum)" "-exact_minimum")
