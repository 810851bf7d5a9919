// Linear functions with public coefficients. Each party applies them to its shares and the dealer to its offsets, with
// no communication. They are evaluated block by block where they are consumed, so most take no memory.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "protocol/plan.h"
#include "protocol/tensor_store.h"
#include "ring/shape.h"

namespace twinfer::protocol {

// A stored tensor. Its value is share 0 + share 1 + offset, and only the dealer knows the offset. A convolution's
// offset is the triple's C, which the next opening's mask absorbs, so that C costs no dealer bytes.
struct Tensor {
  ring::Shape shape;
  BufferIndex share_buffer = 0;
  std::optional<BufferIndex> offset_buffer;
  std::optional<StageIndex> producer;  // Empty for the input.
  // The producer's units that write the given elements.
  std::function<ring::Range(ring::Range)> get_producing_units;
};

inline constexpr int32_t kOutsideInput = -1;

// multiplier * tensor[source_rows[row]][source_columns[column]][channel - first_channel], or 0 outside the tensor.
struct Term {
  Tensor tensor;
  uint64_t multiplier = 1;
  std::vector<int32_t> source_rows;     // Empty for the identity.
  std::vector<int32_t> source_columns;  // Empty for the identity.
  uint32_t first_channel = 0;
};

// A sum stores each longer input, so that chains of sums take linear time and memory.
inline constexpr size_t kMaxInlinedTermCount = 4;

struct Expression {
  ring::Shape shape;
  std::vector<Term> terms;
  uint64_t constant = 0;
};

Expression create_expression(const Tensor& tensor);

// Joins tensors of one height and width along the channels.
Expression concatenate_tensors(std::span<const Tensor> parts);

// sum += multiplier * addend. The shapes are equal.
void add_expression(Expression& sum, const Expression& addend, int64_t multiplier);
Expression add_constant(Expression expression, int64_t constant);

// The tensor, if `expression` is nothing else.
const Tensor* find_plain_tensor(const Expression& expression);

uint64_t compute_term_checksum(const Expression& expression);

bool has_offset(const Expression& expression);
std::vector<BufferIndex> list_share_buffers(const Expression& expression);
std::vector<BufferIndex> list_offset_buffers(const Expression& expression);

// For a stage whose units are the blocks of `expression`.
std::vector<Dependency> list_dependencies(const Expression& expression);

// `output` holds exactly `blocks`. Exactly one party adds the constant.
template <ring::RingWord Word>
void evaluate_share(const Expression& expression, TensorStore& tensors, bool adds_constant, ring::Range blocks,
                    std::span<Word> output);
template <ring::RingWord Word>
void evaluate_offset(const Expression& expression, TensorStore& tensors, ring::Range blocks, std::span<Word> output);

// The rows of `shape` that contain `elements`, which may extend into the padding.
ring::Range get_element_rows(const ring::Shape& shape, ring::Range elements);
ring::Range get_row_elements(const ring::Shape& shape, ring::Range rows);

}  // namespace twinfer::protocol
