#include "protocol/steps/expression.h"

#include <algorithm>

#include "base/check.h"
#include "ring/elementwise.h"

namespace twinfer::protocol {
namespace {

bool is_elementwise(const Term& term, const ring::Shape& shape) {
  return term.source_rows.empty() && term.source_columns.empty() && term.tensor.shape == shape;
}

int64_t get_source_index(const std::vector<int32_t>& sources, size_t index) {
  return sources.empty() ? static_cast<int64_t>(index) : sources[index];
}

// Adds `term` to `output`, which starts at `elements.begin`.
template <ring::RingWord Word>
void accumulate_term(const Term& term, std::span<const Word> input, const ring::Shape& shape, ring::Range elements,
                     std::span<Word> output) {
  if (is_elementwise(term, shape)) {
    ring::multiply_add(input.subspan(elements.begin, elements.get_size()), static_cast<Word>(term.multiplier),
                       output.first(elements.get_size()));
    return;
  }
  const ring::Shape& source = term.tensor.shape;
  for (size_t pixel = elements.begin / shape.channel_count; pixel * shape.channel_count < elements.end; ++pixel) {
    const int64_t row = get_source_index(term.source_rows, pixel / shape.width);
    const int64_t column = get_source_index(term.source_columns, pixel % shape.width);
    const size_t first_element = pixel * shape.channel_count + term.first_channel;
    const size_t begin = std::max(first_element, elements.begin);
    const size_t end = std::min(first_element + source.channel_count, elements.end);
    if (row != kOutsideInput && column != kOutsideInput && begin < end) {
      const size_t source_begin = (row * source.width + column) * source.channel_count + (begin - first_element);
      ring::multiply_add(input.subspan(source_begin, end - begin), static_cast<Word>(term.multiplier),
                         output.subspan(begin - elements.begin, end - begin));
    }
  }
}

ring::Range get_unpadded_elements(const ring::Shape& shape, ring::Range blocks) {
  const ring::Range elements = get_block_elements(blocks);
  return {elements.begin, std::min(elements.end, shape.get_element_count())};
}

// The elements of the term's tensor that `blocks` of the expression read.
ring::Range get_source_elements(const Term& term, const ring::Shape& shape, ring::Range blocks) {
  const ring::Range elements = get_unpadded_elements(shape, blocks);
  if (is_elementwise(term, shape)) {
    return elements;
  }
  const ring::Range rows = get_element_rows(shape, elements);
  ring::Range source_rows{term.tensor.shape.height, 0};
  for (size_t row = rows.begin; row < rows.end; ++row) {
    if (const int64_t source_row = get_source_index(term.source_rows, row); source_row != kOutsideInput) {
      source_rows = {std::min<size_t>(source_rows.begin, source_row),
                     std::max<size_t>(source_rows.end, source_row + 1)};
    }
  }
  return source_rows.begin < source_rows.end ? get_row_elements(term.tensor.shape, source_rows) : ring::Range{};
}

}  // namespace

Expression create_expression(const Tensor& tensor) { return {tensor.shape, {Term{.tensor = tensor}}}; }

Expression concatenate_tensors(std::span<const Tensor> parts) {
  Expression result{{parts[0].shape.height, parts[0].shape.width, 0}};
  for (const Tensor& part : parts) {
    result.terms.push_back({.tensor = part, .first_channel = result.shape.channel_count});
    result.shape.channel_count += part.shape.channel_count;
  }
  return result;
}

void add_expression(Expression& sum, const Expression& addend, int64_t multiplier) {
  TWINFER_CHECK(sum.shape == addend.shape);
  sum.constant += multiplier * addend.constant;
  for (Term term : addend.terms) {
    term.multiplier *= multiplier;
    sum.terms.push_back(std::move(term));
  }
}

Expression add_constant(Expression expression, int64_t constant) {
  expression.constant += constant;
  return expression;
}

const Tensor* find_plain_tensor(const Expression& expression) {
  const bool is_plain = expression.terms.size() == 1 && expression.constant == 0 &&
                        expression.terms[0].multiplier == 1 && is_elementwise(expression.terms[0], expression.shape);
  return is_plain ? &expression.terms[0].tensor : nullptr;
}

uint64_t compute_term_checksum(const Expression& expression) {
  uint64_t checksum = ring::compute_array_checksum(expression.terms);
  for (const Term& term : expression.terms) {
    checksum += ring::compute_array_checksum(term.source_rows) + ring::compute_array_checksum(term.source_columns);
  }
  return checksum;
}

bool has_offset(const Expression& expression) { return !list_offset_buffers(expression).empty(); }

std::vector<BufferIndex> list_share_buffers(const Expression& expression) {
  std::vector<BufferIndex> buffers;
  buffers.reserve(expression.terms.size());
  for (const Term& term : expression.terms) {
    buffers.push_back(term.tensor.share_buffer);
  }
  return buffers;
}

std::vector<BufferIndex> list_offset_buffers(const Expression& expression) {
  std::vector<BufferIndex> buffers;
  for (const Term& term : expression.terms) {
    if (term.tensor.offset_buffer) {
      buffers.push_back(*term.tensor.offset_buffer);
    }
  }
  return buffers;
}

std::vector<Dependency> list_dependencies(const Expression& expression) {
  std::vector<Dependency> dependencies;
  for (const Term& term : expression.terms) {
    if (term.tensor.producer) {
      dependencies.push_back({*term.tensor.producer, [term, shape = expression.shape](ring::Range blocks) {
                                const ring::Range elements = get_source_elements(term, shape, blocks);
                                return elements.get_size() == 0 ? elements : term.tensor.get_producing_units(elements);
                              }});
    }
  }
  return dependencies;
}

template <ring::RingWord Word>
void evaluate_share(const Expression& expression, TensorStore& tensors, bool adds_constant, ring::Range blocks,
                    std::span<Word> output) {
  std::ranges::fill(output, adds_constant ? static_cast<Word>(expression.constant) : 0);
  for (const Term& term : expression.terms) {
    accumulate_term<Word>(term, tensors.get_buffer<Word>(term.tensor.share_buffer), expression.shape,
                          get_unpadded_elements(expression.shape, blocks), output);
  }
}

template <ring::RingWord Word>
void evaluate_offset(const Expression& expression, TensorStore& tensors, ring::Range blocks, std::span<Word> output) {
  std::ranges::fill(output, 0);
  for (const Term& term : expression.terms) {
    if (term.tensor.offset_buffer) {
      accumulate_term<Word>(term, tensors.get_buffer<Word>(*term.tensor.offset_buffer), expression.shape,
                            get_unpadded_elements(expression.shape, blocks), output);
    }
  }
}

template void evaluate_share(const Expression&, TensorStore&, bool, ring::Range, std::span<uint32_t>);
template void evaluate_share(const Expression&, TensorStore&, bool, ring::Range, std::span<uint64_t>);
template void evaluate_offset(const Expression&, TensorStore&, ring::Range, std::span<uint32_t>);
template void evaluate_offset(const Expression&, TensorStore&, ring::Range, std::span<uint64_t>);

ring::Range get_element_rows(const ring::Shape& shape, ring::Range elements) {
  const size_t row_size = size_t{shape.width} * shape.channel_count;
  return {elements.begin / row_size, std::min<size_t>(ring::divide_rounding_up(elements.end, row_size), shape.height)};
}

ring::Range get_row_elements(const ring::Shape& shape, ring::Range rows) {
  const size_t row_size = size_t{shape.width} * shape.channel_count;
  return {rows.begin * row_size, rows.end * row_size};
}

}  // namespace twinfer::protocol
