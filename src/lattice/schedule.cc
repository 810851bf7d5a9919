#include "lattice/schedule.h"

#include <algorithm>
#include <numeric>

#include "lattice/short_fractions/word_kernels.h"
#include "ring/bit_packing.h"

namespace twinfer::lattice {
namespace {

using ring::divide_rounding_up;
using ring::Range;
using TaskIndices = std::vector<uint32_t>;

// Bounds the time and memory that planning takes for any program.
constexpr size_t kMaxStepCount = size_t{1} << 21;

constexpr size_t kMaxUnjoinedTaskCount = 4;

// Estimated durations with AVX-512, per coefficient of a batch.
struct Durations {
  size_t expansion_ns;
  size_t accumulation_ns;  // Per polynomial.
  size_t digest_ns;
  size_t sample_ns;
  size_t product_ns;
};

Durations get_durations(const Layout& layout) {
  return layout.has_short_fractions ? Durations{300, 30, 50, 40, 12} : Durations{400, 30, 130, 70, 25};
}

// Other estimates.
constexpr size_t kDigestTermNs = 2;  // Per coefficient of a panel.
constexpr size_t kWeightRowNs = 30;
constexpr size_t kPanelRowsPerNs = 2;  // Products of one input and kPanelWidth weights.
constexpr size_t kElementNs = 3;
// Parts of a convolution hold whole register blocks on every target.
constexpr size_t kPixelAlignment = 42;

// Joins consecutive steps into tasks. A chain is a sequence of steps that run in order.
class ScheduleBuilder {
 public:
  ScheduleBuilder(const Parameters& parameters, size_t max_byte_count)
      : max_duration_ns_(parameters.task_duration_ns), max_byte_count_(max_byte_count) {}

  // The next step starts a chain, which depends on `dependencies`.
  void begin_chain(TaskKind kind, TaskIndices dependencies = {}) {
    // A task that continued one chain and started the next would serialize the two.
    if (is_continuation_ || (!schedule_.tasks.empty() && kind != kind_)) {
      close_task();
    }
    kind_ = kind;
    pending_dependencies_ = std::move(dependencies);
    is_chain_empty_ = true;
  }

  void add_dependencies(const TaskIndices& dependencies) {
    pending_dependencies_.insert(pending_dependencies_.end(), dependencies.begin(), dependencies.end());
  }

  // Returns the index of the step's task. The task that reads its message has the next index.
  uint32_t add_step(const Step& step, size_t duration_ns) {
    if (is_open_ && (duration_ns_ + duration_ns > max_duration_ns_ ||
                     schedule_.tasks.back().message_byte_count + step.message_byte_count > kMaxJoinedMessageBytes)) {
      close_task();
    }
    if (!is_open_) {
      open_task();
    }
    Task& task = schedule_.tasks.back();
    task.dependencies.insert(task.dependencies.end(), pending_dependencies_.begin(), pending_dependencies_.end());
    pending_dependencies_.clear();
    schedule_.steps.push_back(step);
    task.steps.end = schedule_.steps.size();
    task.message_byte_count += step.message_byte_count;
    duration_ns_ += duration_ns;
    is_chain_empty_ = false;
    return task_index_;
  }

  // Adds a chain of one step for each piece of a tensor.
  TaskIndices add_element_steps(TaskKind task_kind, Step step, size_t element_count, const TaskIndices& dependencies) {
    const size_t piece_size =
        std::max<size_t>(1, max_duration_ns_ / kElementNs / ring::kBlockElementCount) * ring::kBlockElementCount;
    TaskIndices tasks;
    for (size_t first = 0; first < element_count && !is_full(); first += piece_size) {
      step.range = {first, std::min(first + piece_size, element_count)};
      begin_chain(task_kind, dependencies);
      tasks.push_back(add_step(step, step.range.get_size() * kElementNs));
    }
    return tasks;
  }

  // Returns a few tasks that follow all of `tasks`, so that the number of dependencies stays linear.
  TaskIndices join_tasks(TaskKind kind, TaskIndices tasks) {
    remove_duplicates(tasks);
    if (tasks.size() <= kMaxUnjoinedTaskCount) {
      return tasks;
    }
    close_task();
    begin_chain(kind);
    open_task();
    schedule_.tasks.back().dependencies = std::move(tasks);
    close_task();
    return {task_index_};
  }

  bool is_full() const { return schedule_.steps.size() > kMaxStepCount || schedule_.bound_memory() > max_byte_count_; }

  Result<Schedule> finish_schedule(std::string_view subject) && {
    if (schedule_.bound_memory() > max_byte_count_) {
      return make_error(ErrorCode::kResourceExhausted,
                        "the schedule of {} would take more than the {} MiB that memory_limit_mib leaves for it",
                        subject, max_byte_count_ >> 20);
    }
    if (is_full()) {
      return make_error(ErrorCode::kResourceExhausted, "{} would take more than {} steps", subject, kMaxStepCount);
    }
    close_task();
    return std::move(schedule_);
  }

 private:
  static void remove_duplicates(TaskIndices& tasks) {
    std::ranges::sort(tasks);
    tasks.erase(std::unique(tasks.begin(), tasks.end()), tasks.end());
  }

  void open_task() {
    is_continuation_ = !is_chain_empty_;
    schedule_.tasks.push_back({.kind = kind_,
                               .steps = {schedule_.steps.size(), schedule_.steps.size()},
                               .dependencies = is_continuation_ ? TaskIndices{task_index_} : TaskIndices{}});
    task_index_ = static_cast<uint32_t>(schedule_.tasks.size() - 1);
    duration_ns_ = 0;
    is_open_ = true;
  }

  void close_task() {
    if (!std::exchange(is_open_, false)) {
      return;
    }
    Task& task = schedule_.tasks.back();
    std::erase(task.dependencies, task_index_);
    remove_duplicates(task.dependencies);
    if (task.message_byte_count > 0) {
      schedule_.tasks.push_back({TaskKind::kRead, task.steps, task.message_byte_count, {task_index_}});
    }
  }

  size_t max_duration_ns_;
  size_t max_byte_count_;
  Schedule schedule_;
  TaskKind kind_ = TaskKind::kWrite;
  TaskIndices pending_dependencies_;
  uint32_t task_index_ = 0;
  size_t duration_ns_ = 0;
  bool is_open_ = false;
  bool is_continuation_ = false;
  bool is_chain_empty_ = true;
};

size_t count_rounded_bytes(const Layout& layout, Range lanes, const LaneBitCounts& dropped_bits) {
  const size_t bit_count =
      lanes.get_size() * kPrimeBits - std::reduce(dropped_bits.begin(), dropped_bits.begin() + lanes.get_size());
  return layout.parameters.degree * bit_count / 8;
}

uint32_t add_digest_steps(ScheduleBuilder& builder, const Layout& layout, size_t panel_index) {
  const Panel& panel = layout.panels[panel_index];
  const Product& product = layout.get_product(panel);
  const size_t degree = layout.parameters.degree;
  const size_t term_count = layout.count_terms(panel);
  uint32_t task_index = builder.add_step({StepKind::kLoadWeights, panel_index}, term_count * kWeightRowNs);
  const bool is_direct = layout.has_short_fractions && layout.has_direct_digests(panel);
  const size_t piece_size = std::max<size_t>(1, layout.parameters.task_duration_ns / (degree * kDigestTermNs));
  for (size_t first = 0; is_direct && first < term_count && !builder.is_full(); first += piece_size) {
    const Range terms{first, std::min(first + piece_size, term_count)};
    builder.add_step({StepKind::kAddDigestTerms, panel_index, 0, terms}, terms.get_size() * degree * kDigestTermNs);
  }
  for (size_t batch = 0; batch * kLaneCount < panel.output_channels.get_size(); ++batch) {
    const Range output_channels = select_batch(panel.output_channels, batch);
    const Range inputs = layout.find_input_channels(product, output_channels);
    const size_t end = std::min(inputs.end, inputs.begin + layout.get_opening(panel).polynomial_count);
    for (size_t first = inputs.begin; !is_direct && first < end; first += kMaxAccumulatedPolynomialCount) {
      const Range range{first, std::min(first + kMaxAccumulatedPolynomialCount, end)};
      builder.add_step({StepKind::kAccumulateDigests, panel_index, batch, range},
                       range.get_size() * degree * get_durations(layout).accumulation_ns);
    }
    const size_t byte_count = count_rounded_bytes(layout, output_channels, layout.get_dropped_digest_bits(panel));
    task_index = builder.add_step({StepKind::kExchangeDigests, panel_index, batch, {}, byte_count},
                                  degree * get_durations(layout).digest_ns);
  }
  return task_index;
}

class BundleScheduler {
 public:
  BundleScheduler(const Layout& layout, size_t max_byte_count)
      : layout_(layout),
        builder_(layout.parameters, max_byte_count),
        tile_read_tasks_(layout.key_count),
        opening_reader_tasks_(layout.openings.size()),
        remaining_panel_counts_(layout.openings.size()),
        sum_tasks_(layout.layers.size()) {
    for (const Panel& panel : layout.panels) {
      ++remaining_panel_counts_[layout.get_product(panel).opening_index];
    }
  }

  Result<Schedule> create_schedule() && {
    TaskIndices key_tasks;
    for (size_t batch = 0; batch * kLaneCount < layout_.key_count; ++batch) {
      builder_.begin_chain(TaskKind::kWrite);
      const size_t byte_count = count_rounded_bytes(layout_, select_batch({0, layout_.key_count}, batch),
                                                    layout_.get_dropped_key_bits(batch));
      key_tasks.push_back(builder_.add_step({StepKind::kExchangeKeys, batch, 0, {}, byte_count},
                                            layout_.parameters.degree * get_durations(layout_).digest_ns));
    }
    for (size_t index = 0; index < layout_.openings.size(); ++index) {
      add_opening_steps(index, key_tasks);
    }
    for (TaskIndices& tasks : tile_read_tasks_) {
      tasks = builder_.join_tasks(TaskKind::kMultiply, std::move(tasks));
    }
    for (size_t index = 0; index < layout_.layers.size() && !builder_.is_full(); ++index) {
      add_layer_steps(index);
    }
    return std::move(builder_).finish_schedule("a bundle's triples");
  }

 private:
  void add_opening_steps(size_t opening_index, const TaskIndices& key_tasks) {
    const Opening& opening = layout_.openings[opening_index];
    TaskIndices last_tasks;
    for (size_t batch = 0; batch < opening.get_batch_count() && !builder_.is_full(); ++batch) {
      // A tile's corrections need the masks of earlier tiles.
      builder_.begin_chain(TaskKind::kWrite);
      uint32_t task_index = 0;
      for (size_t tile = 0; tile < opening.get_tile_count(); ++tile) {
        const size_t key_index = opening.first_key_index + tile;
        builder_.add_dependencies({key_tasks[key_index / kLaneCount]});
        task_index = builder_.add_step({StepKind::kExchangeSamples,
                                        opening_index,
                                        tile,
                                        {batch, batch + 1},
                                        opening.count_sample_bytes(tile, batch)},
                                       layout_.parameters.degree * get_durations(layout_).sample_ns);
        if (batch == 0) {
          tile_read_tasks_[key_index].push_back(key_tasks[key_index / kLaneCount] + 1);
        }
        tile_read_tasks_[key_index].push_back(task_index + 1);
      }
      last_tasks.push_back(task_index);
    }
    builder_.add_element_steps(TaskKind::kWrite, {StepKind::kEmitMask, opening_index},
                               opening.shape.get_element_count(), builder_.join_tasks(TaskKind::kWrite, last_tasks));
  }

  void add_layer_steps(size_t layer_index) {
    const ring::Shape& shape = layout_.layers[layer_index].shape.output;
    const size_t first_panel_index = next_panel_index_;
    const auto has_panel = [&](size_t first_channel) {
      return next_panel_index_ < layout_.panels.size() &&
             layout_.get_product(layout_.panels[next_panel_index_]).use.layer_index == layer_index &&
             layout_.panels[next_panel_index_].output_channels.begin == first_channel;
    };
    const size_t sum_index = layout_.get_sum_index(layer_index);
    const TaskIndices earlier_tasks = std::exchange(sum_tasks_[sum_index], {});
    for (size_t channel = 0; channel < shape.channel_count && !builder_.is_full(); channel += kPanelWidth) {
      builder_.begin_chain(TaskKind::kMultiply);
      if (earlier_tasks.empty()) {
        last_task_index_ = builder_.add_step({StepKind::kClearSums, sum_index, channel},
                                             size_t{shape.height} * shape.width * kElementNs);
      } else {
        last_task_index_ = earlier_tasks[channel / kPanelWidth];
        builder_.add_dependencies({last_task_index_});
      }
      for (; has_panel(channel); ++next_panel_index_) {
        add_panel_steps(next_panel_index_);
      }
      sum_tasks_[sum_index].push_back(last_task_index_);
    }
    if (sum_index == layer_index) {
      add_output_steps(layer_index);
    } else {
      builder_.begin_chain(TaskKind::kMultiply);
    }
    for (size_t index = first_panel_index; index < next_panel_index_; ++index) {
      const size_t opening_index = layout_.get_product(layout_.panels[index]).opening_index;
      if (--remaining_panel_counts_[opening_index] == 0) {
        add_release_step(opening_index);
      }
    }
  }

  void add_output_steps(size_t layer_index) {
    const size_t element_count = layout_.layers[layer_index].shape.output.get_element_count();
    const TaskIndices dependencies = builder_.join_tasks(TaskKind::kMultiply, std::move(sum_tasks_[layer_index]));
    builder_.begin_chain(TaskKind::kMultiply,
                         builder_.add_element_steps(TaskKind::kMultiply, {StepKind::kEmitProduct, layer_index},
                                                    element_count, dependencies));
    builder_.add_step({StepKind::kReleaseSums, layer_index}, element_count / 2);
  }

  void add_release_step(size_t opening_index) {
    const Opening& opening = layout_.openings[opening_index];
    builder_.add_dependencies(opening_reader_tasks_[opening_index]);
    // No product reads a tile that holds only skipped pixels.
    for (size_t tile = 0; tile < opening.get_tile_count(); ++tile) {
      builder_.add_dependencies(tile_read_tasks_[opening.first_key_index + tile]);
    }
    builder_.add_step({StepKind::kReleaseTiles, opening_index}, opening.shape.get_element_count());
  }

  void add_panel_steps(size_t panel_index) {
    const Product& product = layout_.get_product(layout_.panels[panel_index]);
    const Opening& opening = layout_.openings[product.opening_index];
    const auto visit_tiles = [&](size_t axis_index, const auto& visit) {
      const ProductAxis& axis = product.axes[axis_index];
      for (Range outputs{0, axis.outputs.begin}; outputs.end < axis.outputs.end && !builder_.is_full();) {
        const size_t tile_index = axis.find_tile(opening.axes[axis_index], outputs.end);
        outputs = axis.find_outputs(opening.axes[axis_index], tile_index);
        visit(tile_index, outputs.get_size());
      }
    };
    visit_tiles(0, [&](size_t tile_row, size_t row_count) {
      visit_tiles(1, [&](size_t tile_column, size_t column_count) {
        add_tile_steps(panel_index, tile_row * opening.axes[1].tile_count + tile_column, row_count, column_count);
      });
    });
    last_task_index_ = builder_.add_step({StepKind::kCheckPanel, panel_index}, 0);
    opening_reader_tasks_[product.opening_index].push_back(last_task_index_);
  }

  void add_tile_steps(size_t panel_index, size_t tile_index, size_t row_count, size_t column_count) {
    const size_t pixel_count = row_count * column_count;
    const Panel& panel = layout_.panels[panel_index];
    const Opening& opening = layout_.get_opening(panel);
    const size_t batch_count = divide_rounding_up(panel.output_channels.get_size(), kLaneCount);
    builder_.add_dependencies(tile_read_tasks_[opening.first_key_index + tile_index]);
    builder_.add_step({StepKind::kMultiplyPolynomials, panel_index, tile_index},
                      batch_count * layout_.parameters.degree * get_durations(layout_).product_ns);
    const bool is_dense = layout_.has_short_fractions && layout_.has_dense_window(panel);
    const size_t pixel_ns =
        layout_.count_terms(panel) * (opening.precision.is_split ? 2 : 1) / kPanelRowsPerNs / (is_dense ? 2 : 1) +
        kPanelWidth;
    const size_t alignment = is_dense ? kWinogradTileSize * column_count : kPixelAlignment;
    const size_t piece_size =
        std::max<size_t>(1, layout_.parameters.task_duration_ns * 3 / 4 / pixel_ns / alignment) * alignment;
    for (size_t first = 0; first < pixel_count; first += piece_size) {
      const Range pixels{first, std::min(first + piece_size, pixel_count)};
      last_task_index_ = builder_.add_step({StepKind::kConvolveFractions, panel_index, tile_index, pixels},
                                           pixels.get_size() * pixel_ns);
    }
  }

  const Layout& layout_;
  ScheduleBuilder builder_;
  std::vector<TaskIndices> tile_read_tasks_;  // By key.
  std::vector<TaskIndices> opening_reader_tasks_;
  std::vector<size_t> remaining_panel_counts_;  // By opening.
  std::vector<TaskIndices> sum_tasks_;  // By layer: the last task that adds to each kPanelWidth output channels.
  size_t next_panel_index_ = 0;
  uint32_t last_task_index_ = 0;
};

}  // namespace

size_t Schedule::count_message_bytes() const {
  size_t byte_count = 0;
  for (const Step& step : steps) {
    byte_count += step.message_byte_count;
  }
  return byte_count;
}

Result<Schedule> create_mask_schedule(const Layout& layout, size_t max_byte_count) {
  ScheduleBuilder builder(layout.parameters, max_byte_count);
  TaskIndices expansion_tasks;
  for (size_t batch = 0; batch <= divide_rounding_up(layout.polynomial_count, kLaneCount); ++batch) {
    builder.begin_chain(TaskKind::kWrite);
    expansion_tasks.push_back(builder.add_step({StepKind::kExpandPolynomials, batch},
                                               layout.parameters.degree * get_durations(layout).expansion_ns));
  }
  expansion_tasks = builder.join_tasks(TaskKind::kWrite, expansion_tasks);
  TaskIndices last_tasks;
  for (size_t index = 0; index < layout.panels.size() && !builder.is_full(); ++index) {
    builder.begin_chain(TaskKind::kWrite, index < kMaxOpenPanelCount
                                              ? expansion_tasks
                                              : TaskIndices{last_tasks[index - kMaxOpenPanelCount]});
    last_tasks.push_back(add_digest_steps(builder, layout, index));
  }
  return std::move(builder).finish_schedule("a weight mask's digests");
}

Result<Schedule> create_bundle_schedule(const Layout& layout, size_t max_byte_count) {
  if (layout.key_count > kMaxStepCount) {
    return make_error(ErrorCode::kResourceExhausted, "the convolutions' inputs have {} tiles, above the limit of {}",
                      layout.key_count, kMaxStepCount);
  }
  return BundleScheduler(layout, max_byte_count).create_schedule();
}

}  // namespace twinfer::lattice
