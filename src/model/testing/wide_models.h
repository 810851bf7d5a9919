// Test models with 64-bit words.
#pragma once

#include "model/manifest.h"

namespace twinfer::model::testing {

// The same model with Program::word_bits 64.
CompiledModel widen_words(CompiledModel model);

// Also declares wider inputs, which changes no result: `max_ring_bits` for the last gate, and seeded widths up to that
// for the others.
CompiledModel widen_rings(CompiledModel model, uint32_t max_ring_bits, uint64_t seed);

// build_product_model(), with rings of up to 38 bits if `seed` is odd.
CompiledModel build_narrow_or_wide_product_model(uint64_t seed, uint32_t image_size);

}  // namespace twinfer::model::testing
