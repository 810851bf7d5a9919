// The triple of a matrix Product as one convolution per head, whose triples the lattice exchange generates.
//
// That exchange sends one digest of 25.6 kB per output channel. So a head's M x K factor is an input of M x 1 pixels,
// and its K x N factor a window of g taps. With zero padding, the g output pixels of a row each meet one tap, and N / g
// digests suffice. Each padding pixel costs more than an input pixel, which limits g.
//
// Each head has its own digests and keys. A digest must never cover two Products: the second one's factor depends on
// the digest's secret u, so a server that deviates would get an encryption of a function of u under u, and read
// activations.
#pragma once

#include "model/product.h"
#include "protocol/triples/triple_exchange.h"

namespace twinfer::protocol {

// lattice::kMaxRingBits.
inline constexpr unsigned kMaxMatrixRingBits = 38;

struct MatrixLayout {
  // Chooses g for the fewest bytes.
  MatrixLayout(const model::ProductShape& product, unsigned ring_bits);

  size_t get_head_count() const { return product.left.height; }
  // Each part has head after head, in the order of `convolution`. A head takes whole blocks.
  size_t get_head_block_count(TriplePart part) const;
  size_t get_block_count(TriplePart part) const { return get_head_count() * get_head_block_count(part); }
  // From that order to the tensor's.
  model::Gather get_tensor_order(TriplePart part) const;

  model::ProductShape product;
  unsigned ring_bits = 0;
  ring::ConvolutionShape convolution;
};

}  // namespace twinfer::protocol
