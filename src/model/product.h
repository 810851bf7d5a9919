// A Product as a bilinear map, which the evaluator applies to values, and the servers and dealers to shares and masks.
#pragma once

#include <span>

#include "model/program.h"
#include "ring/range.h"
#include "ring/word.h"

namespace twinfer::model {

// With kSumOfSquares, `right` equals `left`, and the map is the inner product of two tensors' channels.
struct ProductShape {
  Product::Kind kind = Product::Kind::kBroadcast;
  ring::Shape left;
  ring::Shape right;
  ring::Shape output;
};

// Requires a valid Product node.
ProductShape get_product_shape(const Program& program, TensorIndex node_index);

// Ranges that contain the elements of each factor that the output's `elements` read.
ring::Range bound_left_elements(const ProductShape& shape, ring::Range elements);
ring::Range bound_right_elements(const ProductShape& shape, ring::Range elements);

// Adds the product's `elements` to `sums`, which starts at `elements.begin`.
template <ring::RingWord Word>
void accumulate_product(const ProductShape& shape, std::span<const Word> left, std::span<const Word> right,
                        ring::Range elements, std::span<Word> sums);

}  // namespace twinfer::model
