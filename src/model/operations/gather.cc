#include "model/gather.h"

#include "model.pb.h"
#include "model/operations/common.h"

namespace twinfer::model {
namespace {

template <ring::RingWord Word>
Status evaluate_gather(const Gather& gather, const EvaluationContext<Word>& context) {
  GatherMap(gather).gather_elements(context.get_input_values().data(), {0, context.output.size()},
                                    context.output.data());
  return {};
}

class GatherDefinition final : public LinearDefinition<Gather> {
 public:
  const char* get_name() const override { return "gather"; }

  Status validate_node(const Gather& gather, const NodeView& view) const override {
    TWINFER_RETURN_IF_ERROR(check_input_count(view, 1));
    TWINFER_RETURN_IF_ERROR(require_that(is_within(gather.axes.size(), 1, kMaxGatherAxisCount),
                                         "has {} axes, expected 1 to {}", gather.axes.size(), kMaxGatherAxisCount));
    size_t offset_count = 0;
    double element_count = 1;
    size_t last_input = 0;
    for (const std::vector<int32_t>& offsets : gather.axes) {
      TWINFER_RETURN_IF_ERROR(require_that(!offsets.empty() && std::ranges::min(offsets) >= Gather::kZeroOffset,
                                           "an axis is empty or has an offset below {}", Gather::kZeroOffset));
      offset_count += offsets.size();
      element_count *= static_cast<double>(offsets.size());
      last_input += std::max(std::ranges::max(offsets), 0);
    }
    TWINFER_RETURN_IF_ERROR(require_that(offset_count <= kMaxGatherOffsetCount, "has {} offsets, above the limit of {}",
                                         offset_count, kMaxGatherOffsetCount));
    TWINFER_RETURN_IF_ERROR(require_that(element_count == static_cast<double>(view.node.shape.get_element_count()),
                                         "the axes give {} elements, but the output has {}", element_count,
                                         view.node.shape.get_element_count()));
    return require_that(last_input < view.get_input().shape.get_element_count(), "reads element {} of an input with {}",
                        last_input, view.get_input().shape.get_element_count());
  }

  NodeSizes count_sizes(const Gather& /*gather*/, const NodeView& /*view*/) const override {
    return {.operations_per_element = 1};
  }

  void encode_operation(const Gather& gather, wire::ProgramNode& message) const override {
    wire::ProgramNode::Gather& fields = *message.mutable_gather();
    for (const std::vector<int32_t>& offsets : gather.axes) {
      fields.add_axes()->mutable_offsets()->Assign(offsets.begin(), offsets.end());
    }
  }

  std::optional<Gather> decode_operation(const wire::ProgramNode& message) const override {
    if (!message.has_gather()) {
      return std::nullopt;
    }
    Gather gather;
    for (const auto& axis : message.gather().axes()) {
      gather.axes.emplace_back(axis.offsets().begin(), axis.offsets().end());
    }
    return gather;
  }

  Result<ChannelBounds> compute_bounds(const Gather& gather, const BoundsContext& context) const override {
    TWINFER_RETURN_IF_ERROR(validate_node(gather, context));
    const ChannelBounds& input = context.get_input_bounds();
    ChannelBounds bounds(context.node.shape.channel_count, {INT64_MAX, INT64_MIN});
    GatherMap(gather).visit_runs({0, context.node.shape.get_element_count()}, [&](const GatherRun& run) {
      for (size_t index = 0; index < run.size; ++index) {
        Interval& hull = bounds[(run.first_output + index) % bounds.size()];
        hull = join_intervals(hull, run.first_input == Gather::kZeroOffset
                                        ? Interval{}
                                        : input[(run.first_input + index) % input.size()]);
      }
    });
    return bounds;
  }

  Status evaluate_node(const Gather& gather, const AnyEvaluationContext& context) const override {
    return std::visit([&](const auto& typed_context) { return evaluate_gather(gather, typed_context); }, context);
  }
};

}  // namespace

const Definition<Gather>& get_definition(const Gather& /*operation*/) {
  static const GatherDefinition kDefinition;
  return kDefinition;
}

GatherMap::GatherMap(const Gather& gather) : axes_(gather.axes), last_axis_(gather.axes.back().size()) {
  for (size_t index = last_axis_.size(); index-- > 0;) {
    const int32_t offset = axes_.back()[index];
    const int32_t next_offset = offset == Gather::kZeroOffset ? offset : offset + 1;
    const bool is_continued = index + 1 < last_axis_.size() && last_axis_[index + 1].offset == next_offset;
    last_axis_[index] = {offset, is_continued ? last_axis_[index + 1].run_size + 1 : 1};
  }
}

int64_t GatherMap::get_row_offset(size_t row) const {
  int64_t sum = 0;
  for (size_t axis = axes_.size() - 1; axis-- > 0;) {
    const int32_t offset = axes_[axis][row % axes_[axis].size()];
    if (offset == Gather::kZeroOffset) {
      return Gather::kZeroOffset;
    }
    sum += offset;
    row /= axes_[axis].size();
  }
  return sum;
}

ring::Range GatherMap::bound_input_elements(ring::Range elements) const {
  if (elements.get_size() == 0) {
    return {};
  }
  size_t first = elements.begin;
  size_t last = elements.end - 1;
  ring::Range input{0, 1};
  for (size_t axis = axes_.size(); axis-- > 0;) {
    const std::vector<int32_t>& offsets = axes_[axis];
    Interval hull{INT64_MAX, Gather::kZeroOffset};
    for (size_t index = first; index <= std::min(last, first + offsets.size() - 1); ++index) {
      if (const int32_t offset = offsets[index % offsets.size()]; offset != Gather::kZeroOffset) {
        hull = join_intervals(hull, {offset, offset});
      }
    }
    if (hull.maximum == Gather::kZeroOffset) {
      return {};
    }
    input = {input.begin + hull.minimum, input.end + hull.maximum};
    first /= offsets.size();
    last /= offsets.size();
  }
  return input;
}

}  // namespace twinfer::model
