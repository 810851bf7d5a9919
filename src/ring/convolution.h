// Convolution modulo 2^32 or 2^64 with zero padding. A matrix product is a convolution whose window covers the input.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "ring/range.h"
#include "ring/shape.h"
#include "ring/word.h"

namespace twinfer::ring {

// The output elements in these rows and channels.
struct OutputRegion {
  Range rows;
  Range channels;
};

// The value is the size of the output tiles.
enum class Algorithm { kDirect = 1, kWinograd2x2 = 2, kWinograd4x4 = 4 };

// The fastest algorithm that is exact in the low `ring_bits` bits.
Algorithm select_algorithm(const ConvolutionShape& shape, unsigned ring_bits);

// The memory of a convolution in words of `word_bytes` bytes, which is the same for every algorithm.
size_t get_prepared_byte_count(const ConvolutionShape& shape, size_t word_bytes = sizeof(uint32_t));

// Weights in the kernels' layout, wiped at destruction. The const methods are thread-safe.
template <RingWord Word>
class BasicConvolution {
 public:
  // Only the low `ring_bits` bits of each output are defined.
  BasicConvolution(const ConvolutionShape& shape, std::span<const Word> weights, unsigned ring_bits);
  // The weights are undefined until write_weights() has set all of them. 64-bit words need kDirect.
  BasicConvolution(const ConvolutionShape& shape, Algorithm algorithm, unsigned ring_bits = kWordBits<Word>);
  BasicConvolution(BasicConvolution&&) noexcept;
  BasicConvolution& operator=(BasicConvolution&&) noexcept;
  ~BasicConvolution();

  // Sets the weights from `first_index` on, and ignores those past the last. Disjoint ranges may be written
  // concurrently.
  void write_weights(size_t first_index, std::span<const Word> weights);

  // output += weights * input within `region`, which is the whole output or an element of split_output(). Both spans
  // hold whole tensors. Reads only the input rows in get_input_rows() and touches no output outside `region`.
  void accumulate_region(std::span<const Word> input, std::span<Word> output, const OutputRegion& region) const;

  // Whether the stored weights still have the checksum of the written ones. Requires that each was written once.
  bool has_intact_weights() const;
  size_t get_byte_count() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

using Convolution = BasicConvolution<uint32_t>;
using WideConvolution = BasicConvolution<uint64_t>;

// Disjoint regions that cover the output, ordered by first row, each large enough to run near peak speed. Depends
// only on `shape`, not on the CPU.
std::vector<OutputRegion> split_output(const ConvolutionShape& shape);

// The input rows that the windows of `output_rows` read.
Range get_input_rows(const WindowAxis& axis, uint32_t input_height, Range output_rows);

}  // namespace twinfer::ring
