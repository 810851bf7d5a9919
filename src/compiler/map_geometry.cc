#include "compiler/map_geometry.h"

namespace twinfer::compiler {
namespace {

using Side = uint32_t ring::Shape::*;

// In input pixels. A smaller difference of two positions is none.
constexpr double kMaxAlignmentError = 0.5;

// An interval of the input along one axis, in pixels.
struct Coverage {
  double begin = 0;
  double length = 0;

  double measure_distance(const Coverage& other) const {
    return std::max(std::abs(begin - other.begin), std::abs(begin + length - other.begin - other.length));
  }
};

Eigen::Array2d merge_extremes(const Eigen::Array2d& left, const Eigen::Array2d& right) {
  return {std::min(left[0], right[0]), std::max(left[1], right[1])};
}

// The smallest and the largest begin and end of several paths' coverages.
struct CoverageRange {
  Eigen::Array2d begin{0, 0};
  Eigen::Array2d end{0, 0};

  Coverage get_midpoint() const { return {begin.mean(), end.mean() - begin.mean()}; }
  void set_midpoint(const Coverage& coverage) {
    begin += coverage.begin - begin.mean();
    end += coverage.begin + coverage.length - end.mean();
  }
  // At most 0 if the ranges overlap.
  double measure_gap(const CoverageRange& other) const {
    return std::max(
        {begin[0] - other.begin[1], other.begin[0] - begin[1], end[0] - other.end[1], other.end[0] - end[1]});
  }
  // Whether a translation of the midpoint within the range gives `coverage`.
  bool contains_coverage(const Coverage& coverage) const {
    const double radius = std::max(0.0, std::min(begin[1] - begin[0], end[1] - end[0]) / 2);
    Coverage nearest = get_midpoint();
    nearest.begin += std::clamp(coverage.begin - nearest.begin, -radius, radius);
    return nearest.measure_distance(coverage) <= kMaxAlignmentError;
  }
};

// A node's position along one axis. An array has the smallest and the largest value of any path from the input.
struct NodeGeometry {
  // What the first position reads, in input pixels.
  Eigen::Array2d first_pixel{0, 0};
  Eigen::Array2d last_pixel{0, 0};
  Eigen::Array2d center{0, 0};
  Eigen::Array2d step{1, 1};  // To the next position.
  // The largest step of any node on a path.
  Eigen::Array2d coarsest_step{1, 1};
  // What the positions cover on the finest paths if strides and resizes keep the image's edges, as training assumes.
  CoverageRange coverage;
  bool has_conflicting_coverage = false;
  // Whether all positions read the same pixels, as a channel's scale in squeeze-and-excitation does.
  bool is_global = false;
  // If every path still has the positions of a ConvTranspose: their count without its surplus, and what its input
  // covers. Otherwise the count is 0.
  double upsampled_size = 0;
  CoverageRange upsampled_coverage;
  // The coverage before the first window or ConvTranspose whose output has another size than its stride gives.
  CoverageRange regular_coverage;
  bool has_irregular_size = false;
  // What those nodes have added, in pixels. Nothing says on which side, so training decides that.
  double surplus = 0;
};

CoverageRange merge_ranges(const CoverageRange& left, const CoverageRange& right) {
  return {merge_extremes(left.begin, right.begin), merge_extremes(left.end, right.end)};
}

NodeGeometry merge_branches(const NodeGeometry& left, const NodeGeometry& right) {
  if (left.is_global || right.is_global) {
    return left.is_global ? right : left;
  }
  const Eigen::Array2d coarsest_step = merge_extremes(left.coarsest_step, right.coarsest_step);
  // Both are the same branch unless the branches are equally fine.
  const NodeGeometry& first_finest = left.coarsest_step[0] <= right.coarsest_step[0] ? left : right;
  const NodeGeometry& last_finest = right.coarsest_step[0] <= left.coarsest_step[0] ? right : left;
  return {.first_pixel = merge_extremes(left.first_pixel, right.first_pixel),
          .last_pixel = merge_extremes(left.last_pixel, right.last_pixel),
          .center = merge_extremes(left.center, right.center),
          .step = merge_extremes(left.step, right.step),
          .coarsest_step = coarsest_step,
          .coverage = merge_ranges(first_finest.coverage, last_finest.coverage),
          .has_conflicting_coverage = first_finest.has_conflicting_coverage || last_finest.has_conflicting_coverage ||
                                      left.coverage.measure_gap(right.coverage) > 2 * coarsest_step[1],
          .upsampled_size = left.upsampled_size == right.upsampled_size ? left.upsampled_size : 0,
          .upsampled_coverage = merge_ranges(first_finest.upsampled_coverage, last_finest.upsampled_coverage),
          .regular_coverage = merge_ranges(first_finest.regular_coverage, last_finest.regular_coverage),
          .has_irregular_size = first_finest.has_irregular_size || last_finest.has_irregular_size,
          .surplus = std::max(first_finest.surplus, last_finest.surplus)};
}

class GeometryTracker {
 public:
  GeometryTracker(const Graph& graph, Side side) : graph_(graph), side_(side) {}

  NodeGeometry find_geometry(NodeIndex target) && {
    const CoverageRange whole_input{.end = Eigen::Array2d::Constant(get_size(0))};
    geometries_.push_back({.coverage = whole_input, .regular_coverage = whole_input});
    for (NodeIndex index = 1; index <= target; ++index) {
      geometries_.push_back(compute_geometry(index));
    }
    return geometries_.back();
  }

 private:
  double get_size(NodeIndex index) const { return graph_.nodes[index].shape.*side_; }
  const ring::WindowAxis& get_window(const GraphNode& node) const {
    return side_ == &ring::Shape::height ? node.window.rows : node.window.columns;
  }
  const AxisMap& get_map(const GraphNode& node) const {
    return side_ == &ring::Shape::height ? node.row_map : node.column_map;
  }

  NodeGeometry compute_geometry(NodeIndex index) const {
    const GraphNode& node = graph_.nodes[index];
    if (node.kind == NodeKind::kGrouping && node.is_reversed) {
      NodeIndex source = node.inputs[0];
      while (graph_.nodes[source].kind != NodeKind::kGrouping) {
        source = graph_.nodes[source].inputs[0];
      }
      return geometries_[graph_.nodes[source].inputs[0]];
    }
    // Sorted, so that merge_branches() measures the gaps between adjacent branches.
    std::vector<NodeIndex> inputs = node.inputs;
    std::ranges::stable_sort(inputs, {}, [&](NodeIndex input) { return geometries_[input].coverage.begin[0]; });
    NodeGeometry result = geometries_[inputs[0]];
    for (const NodeIndex input : std::span(inputs).subspan(1)) {
      result = merge_branches(result, geometries_[input]);
    }
    const ring::WindowAxis& axis = get_window(node);
    const AxisMap& map = get_map(node);
    const std::optional<double> offset = axis.size > 1 ? node.sample_offset : std::nullopt;
    const double first_tap = map.offset + offset.value_or(0) - axis.pad_begin;
    const double last_tap = map.offset + offset.value_or(axis.dilation * (axis.size - 1)) - axis.pad_begin;
    const double center = (first_tap + last_tap) / 2;
    const double factor = axis.stride * map.step;
    result.first_pixel += result.step * first_tap;
    result.last_pixel += result.step * last_tap;
    result.center += result.step * center;
    result.step *= factor;
    result.coarsest_step = result.coarsest_step.max(result.step.abs());
    result.is_global = result.is_global || get_size(index) == 1 || node.kind == NodeKind::kFlattening;
    // A crop of exactly a ConvTranspose's surplus equals the attribute `pads`.
    const bool crops_surplus =
        factor == 1 && get_size(index) < get_size(node.inputs[0]) && get_size(index) == result.upsampled_size;
    if (!map.samples.empty() || get_size(index) != get_size(node.inputs[0])) {
      const std::optional<NodeIndex> source = find_upsampled_node(node);
      result.upsampled_size = source ? std::rint(get_size(*source) / get_map(graph_.nodes[node.inputs[0]]).step) : 0;
      result.upsampled_coverage = source ? geometries_[*source].coverage : result.upsampled_coverage;
    }
    if (crops_surplus) {
      result.coverage = result.upsampled_coverage;
    } else if (const std::optional<NodeIndex> source = find_covered_node(index)) {
      result.coverage = *source == node.inputs[0] ? result.coverage : geometries_[*source].coverage;
    } else {
      const Coverage midpoint = result.coverage.get_midpoint();
      const double cell_size = midpoint.length / get_size(node.inputs[0]);
      result.coverage.set_midpoint(
          {midpoint.begin + cell_size * (center + (1 - factor) / 2), cell_size * factor * get_size(index)});
    }
    track_surplus(index, result);
    return result;
  }

  // `geometry` is that of node `index`, with its inputs' regular coverage and surplus.
  void track_surplus(NodeIndex index, NodeGeometry& geometry) const {
    const GraphNode& node = graph_.nodes[index];
    const ring::WindowAxis& axis = get_window(node);
    const std::optional<NodeIndex> covered = find_covered_node(index);
    double added_count = 0;  // Of the input's positions.
    if (!node.sample_offset && (axis.size > 1 || axis.stride > 1)) {
      const GraphNode& input = graph_.nodes[node.inputs[0]];
      const NodeIndex source = covered.value_or(get_map(input).reads_zero() ? input.inputs[0] : node.inputs[0]);
      const double step = source == node.inputs[0] ? 1 : get_map(input).step;
      added_count = std::rint(get_size(index) * axis.stride - get_size(source) / step);
    }
    // More than a window's extent is a padding of the image.
    if (added_count > 0 && added_count < axis.dilation * (axis.size - 1) + 1 + axis.stride) {
      geometry.surplus += added_count * std::abs(geometry.step[1]) / axis.stride;
    }
    const bool is_irregular = added_count != 0 || get_map(node).reads_zero();
    if (!geometry.has_irregular_size && (covered || !is_irregular)) {
      geometry.regular_coverage = geometry.coverage;
    }
    geometry.has_irregular_size = geometry.has_irregular_size || is_irregular;
  }

  // The earlier node that a resize or a window samples from edge to edge, if any: its input, or what that input pads.
  std::optional<NodeIndex> find_covered_node(NodeIndex index) const {
    const GraphNode& node = graph_.nodes[index];
    const NodeIndex input = node.inputs[0];
    if (node.kind == NodeKind::kResampling) {
      return get_map(node).is_resize ? std::optional(input) : std::nullopt;
    }
    const double stride = get_window(node).stride;
    const double size = get_size(index) * stride;
    if (size == get_size(input)) {
      return input;
    }
    const GraphNode& padding = graph_.nodes[input];
    const AxisMap& map = get_map(padding);
    const bool is_padding = (padding.kind == NodeKind::kResampling && !map.is_resize && map.step > 0) ||
                            (padding.kind == NodeKind::kAveragePool && padding.get_tap_count() == 1);
    if (is_padding && !node.sample_offset && get_window(node).size > 1 &&
        std::abs(size - get_size(padding.inputs[0]) / map.step) < stride - kMaxAlignmentError) {
      return padding.inputs[0];
    }
    return std::abs(size - get_size(input)) < stride ? std::optional(input) : std::nullopt;
  }

  // The input of a ConvTranspose, if `node` is its convolution.
  std::optional<NodeIndex> find_upsampled_node(const GraphNode& node) const {
    const GraphNode& spread = graph_.nodes[node.inputs[0]];
    const AxisMap& map = get_map(spread);
    return node.kind == NodeKind::kConvolution && !node.sample_offset && map.reads_zero() && map.step > 0 &&
                   map.step < 1
               ? std::optional(spread.inputs[0])
               : std::nullopt;
  }

  const Graph& graph_;
  Side side_;
  std::vector<NodeGeometry> geometries_;
};

// What a decoder's map or a mask covers. A graph may remove a surplus anywhere by a crop or a Resize, or keep it.
// `length` is that of the map's receptive fields.
Coverage discount_surplus(const NodeGeometry& geometry, double length, const Coverage& whole_input) {
  const Coverage coverage = geometry.coverage.get_midpoint();
  const Coverage regular = geometry.regular_coverage.get_midpoint();
  const auto is_within_surplus = [&](const Coverage& other) {
    return geometry.surplus > 0 && coverage.measure_distance(other) <= geometry.surplus + kMaxAlignmentError;
  };
  const bool has_read_input =
      regular.begin <= kMaxAlignmentError && regular.begin + regular.length >= whole_input.length - kMaxAlignmentError;
  if (has_read_input && std::abs(length - whole_input.length) <= kMaxAlignmentError && is_within_surplus(whole_input)) {
    return whole_input;
  }
  return coverage.length >= regular.length - kMaxAlignmentError && is_within_surplus(regular) ? regular : coverage;
}

// In pixels. Absent if the map has no position.
std::optional<Coverage> find_map_coverage(const Graph& graph, const GraphOutput& map, Side side) {
  const double cell_count = graph.nodes[map.node].shape.*side;
  const Coverage whole_input{0, static_cast<double>(graph.nodes[0].shape.*side)};
  if (cell_count == 1) {
    return whole_input;
  }
  const NodeGeometry geometry = GeometryTracker(graph, side).find_geometry(map.node);
  if (geometry.step[0] <= 0 || geometry.has_conflicting_coverage) {
    return std::nullopt;
  }
  const double step = geometry.step.mean();
  const double center = (geometry.first_pixel[0] + geometry.last_pixel[1]) / 2;
  const Coverage receptive_fields{center + (1 - step) / 2, cell_count * step};
  const double drift = (geometry.step[1] - geometry.step[0]) * cell_count;
  // A decoder's branches have many offsets, and its training has aligned their sum with the image.
  const bool is_decoded = !geometry.is_global && geometry.coarsest_step[1] > geometry.step[1] &&
                          geometry.center[1] - geometry.center[0] + drift > kMaxAlignmentError;
  if (is_decoded || (map.is_mask && graph.has_input_resolution(map))) {
    const bool covers_input = geometry.is_global || geometry.coverage.contains_coverage(whole_input) ||
                              receptive_fields.measure_distance(whole_input) <= kMaxAlignmentError;
    return covers_input ? whole_input : discount_surplus(geometry, receptive_fields.length, whole_input);
  }
  // A Resize with align_corners moves its last cell by less than one of its input's.
  if (geometry.is_global || drift > geometry.coarsest_step[1] ||
      geometry.first_pixel[1] - geometry.last_pixel[0] > 2 * step) {
    return std::nullopt;
  }
  return receptive_fields;
}

}  // namespace

Result<imaging::ImageRegion> find_map_region(const Graph& graph, const GraphOutput& map) {
  const std::optional<Coverage> rows = find_map_coverage(graph, map, &ring::Shape::height);
  const std::optional<Coverage> columns = find_map_coverage(graph, map, &ring::Shape::width);
  if (!rows || !columns) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} '{}' has no position on the image: its cells combine branches that differ in scale or "
                      "direction, or that lie more than two cells apart. Output the map of one branch{}",
                      map.is_mask ? "mask" : "heat map", map.name, map.is_mask ? "" : ", or omit --heat-maps");
  }
  const ring::Shape& input = graph.nodes[0].shape;
  return imaging::ImageRegion{{rows->begin / input.height, rows->length / input.height},
                              {columns->begin / input.width, columns->length / input.width}};
}

}  // namespace twinfer::compiler
