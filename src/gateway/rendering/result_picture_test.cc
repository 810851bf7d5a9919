#include "gateway/rendering/result_picture.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/random.h"
#include "model/testing/test_models.h"

namespace twinfer::gateway {
namespace {

// What determines the drawing time: the texts that Pango lays out, the copied cells, the values and the layers.
struct DrawingWork {
  std::vector<std::string> laid_out_texts;
  std::multiset<std::pair<int, int>> cell_sizes;
  size_t value_count = 0;
  size_t layer_count = 0;
  uint32_t panel_height = 0;

  bool operator==(const DrawingWork&) const = default;
};

DrawingWork measure_work(const RequestRecord& record) {
  const OverlayContents contents = describe_overlay(record);
  const std::shared_ptr<const imaging::TextPanel> panel = *prepare_text_panel(*record.version);
  DrawingWork work = {.layer_count = contents.layers.size(),
                      .panel_height = panel->render_rows(contents.rows, 0)->height};
  for (const imaging::TextRow& row : contents.rows) {
    work.value_count += row.value.empty() ? 0 : 1;
    if (const imaging::TextCell* cell = panel->find_cell(row)) {
      work.cell_sizes.emplace(cell->width, cell->height);
    } else {
      work.laid_out_texts.push_back(row.text);
    }
  }
  return work;
}

// Labels of one to four lines with a map each, and three maps without a label.
std::shared_ptr<model::ModelVersion> create_version(uint32_t label_count, bool has_thresholds) {
  model::testing::ModelBuilder builder(/*seed=*/1, {2, 2, 1});
  const model::TensorIndex scores = builder.add_fully_connected(0, label_count);
  const model::TensorIndex maps = builder.add_convolution(0, label_count + 3, model::testing::make_window(1));
  model::Manifest manifest = std::move(builder).build_model("chest", {scores, maps}).manifest;
  manifest.labels.resize(label_count);
  for (uint32_t index = 0; index < label_count; ++index) {
    manifest.labels[index] = std::string(size_t{index % 4} * 12, 'W') + std::to_string(index);
  }
  manifest.thresholds.assign(has_thresholds ? label_count : 0, 0.5);
  manifest.outputs[1].map_labels = manifest.labels;
  manifest.outputs[1].map_labels.insert(manifest.outputs[1].map_labels.end(), {"left", "right", "heart"});
  manifest.outputs[1].map_floors.assign(manifest.outputs[1].map_labels.size(), 0.01);  // Small logits give empty maps.
  manifest.outputs[0].activation = model::OutputActivation::kNone;
  return std::make_shared<model::ModelVersion>(
      model::ModelVersion{.id = ModelVersionId::generate(get_system_random()), .manifest = std::move(manifest)});
}

class DrawingWorkTest : public ::testing::TestWithParam<std::tuple<uint32_t, bool>> {};

TEST_P(DrawingWorkTest, IsEqualForEveryResult) {
  RequestRecord record = {.version = create_version(std::get<0>(GetParam()), std::get<1>(GetParam())),
                          .state = RequestState::kSucceeded,
                          .is_out_of_range = true};
  const DrawingWork expected = measure_work(record);
  EXPECT_GT(expected.layer_count, 0);
  record.is_out_of_range = false;
  record.logits_fixed_point.resize(model::get_output_element_count(record.version->manifest.program));
  std::mt19937_64 generator(1);
  for (const int64_t magnitude : {int64_t{1}, int64_t{1} << 12, int64_t{1} << 20, int64_t{1} << 50}) {
    for (const int64_t minimum : {-2 * magnitude, -magnitude, int64_t{0}}) {
      for (int64_t& logit : record.logits_fixed_point) {
        logit = minimum + int64_t(generator() % (2 * magnitude));
      }
      EXPECT_EQ(measure_work(record), expected) << "magnitude " << magnitude << ", minimum " << minimum;
    }
  }
}

TEST(MaskOverlayTest, TintsTheMasksWithEqualWorkForEveryResult) {
  for (const bool has_scores : {false, true}) {
    RequestRecord record = {.version = std::make_shared<model::ModelVersion>(model::ModelVersion{
                                .id = ModelVersionId::generate(get_system_random()),
                                .manifest = model::testing::build_segmentation_model(1, 2, has_scores).manifest}),
                            .state = RequestState::kSucceeded,
                            .is_out_of_range = true};
    const DrawingWork expected = measure_work(record);
    EXPECT_LT(std::ranges::max(describe_overlay(record).layers[0].levels), 0.5);
    record.is_out_of_range = false;
    record.logits_fixed_point.resize(has_scores ? 3 : 0);
    record.logits_fixed_point.insert(record.logits_fixed_point.end(), {0, -1, -1, -1, 1, -1, 1, -1});
    EXPECT_EQ(measure_work(record), expected);
    const OverlayContents contents = describe_overlay(record);
    ASSERT_EQ(contents.layers.size(), 2);
    for (size_t cell = 0; cell < 4; ++cell) {
      EXPECT_EQ(contents.layers[0].levels[cell] > 0.5, cell != 1);
      EXPECT_LT(contents.layers[1].levels[cell], 0.5);
    }
    const auto row = std::ranges::find(contents.rows, "lung", &imaging::TextRow::text);
    ASSERT_NE(row, contents.rows.end());
    EXPECT_EQ(row->value, "75.0%");
    EXPECT_EQ(row->colour, contents.layers[0].colour);
  }
}

bool has_row(const RequestRecord& record, std::string_view text_prefix) {
  return std::ranges::any_of(describe_overlay(record).rows,
                             [&](const imaging::TextRow& row) { return row.text.starts_with(text_prefix); });
}

RequestRecord create_uniform_result(std::shared_ptr<model::ModelVersion> version, int64_t logit) {
  std::vector<int64_t> logits(model::get_output_element_count(version->manifest.program), logit);
  return {.version = std::move(version), .state = RequestState::kSucceeded, .logits_fixed_point = std::move(logits)};
}

TEST(OverlayNoteTest, ExplainsTheTintForEveryFinding) {
  EXPECT_TRUE(has_row(create_uniform_result(create_version(1, false), int64_t{1} << 30), "Any tint shows"));
  EXPECT_TRUE(has_row(create_uniform_result(create_version(1, false), -(int64_t{1} << 30)), "Any tint shows"));
}

TEST(OverlayNoteTest, StatesThatTheRangeIsUnchecked) {
  RequestRecord record = create_uniform_result(create_version(1, false), 0);
  EXPECT_FALSE(has_row(record, kUncheckedRangeNotice));
  record.is_range_unchecked = true;
  EXPECT_TRUE(has_row(record, kUncheckedRangeNotice));
}

INSTANTIATE_TEST_SUITE_P(LabelCounts, DrawingWorkTest,
                         ::testing::Combine(::testing::Values(1, 14, 45, 1025), ::testing::Bool()));

}  // namespace
}  // namespace twinfer::gateway
