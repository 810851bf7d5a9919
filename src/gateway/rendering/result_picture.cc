#include "gateway/rendering/result_picture.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <list>
#include <mutex>

#include "gateway/core/image_identifiers.h"
#include "gateway/core/input_codec.h"
#include "imaging/dicom/dataset.h"
#include "imaging/dicom/orientation.h"
#include "model/contract.h"
#include "model/masks.h"
#include "model/result_policy.h"

namespace twinfer::gateway {
namespace {

using imaging::kMutedColour;
using imaging::TextRow;

constexpr size_t kMaxListedLabelCount = 20;
// Each label has two cells of at least 4 kB, so a model with more labels lists none.
constexpr size_t kMaxRankedLabelCount = 1024;
constexpr size_t kMaxPanelCount = 16;
constexpr size_t kScoreLength = 9;
constexpr size_t kFindingLength = 10;
// Orange, sky blue, purple, yellow and green, after Okabe and Ito's palette for colour-blind readers.
constexpr std::array<imaging::Colour, 5> kLayerColours = {
    {{255, 140, 0}, {60, 180, 255}, {240, 110, 190}, {240, 228, 66}, {0, 200, 140}}};

TextRow create_heading(std::string text) {
  return {.text = std::move(text), .font_size = 20, .is_bold = true, .starts_section = true};
}

TextRow create_note(std::string text) {
  return {.text = std::move(text), .colour = kMutedColour, .font_size = 14, .max_line_count = 40};
}

// A map without probabilities has no absolute scale, so it is stretched between its extremes. Returns the layer's
// colour, or nothing if all colours are in use.
std::optional<imaging::Colour> add_layer(const model::HeatMap& map, std::vector<imaging::HeatLayer>& layers) {
  if (layers.size() == kLayerColours.size()) {
    return std::nullopt;
  }
  imaging::HeatLayer layer = {
      .height = map.height, .width = map.width, .region = map.region, .colour = kLayerColours[layers.size()]};
  const auto [minimum, maximum] = std::ranges::minmax(map.values);
  for (const double value : map.values) {
    const double stretched = maximum > minimum ? (value - minimum) / (maximum - minimum) : 0;
    layer.levels.push_back(static_cast<float>(map.has_probabilities ? value : stretched));
  }
  return layers.emplace_back(std::move(layer)).colour;
}

// Returns a row for each drawn mask. The masks take the first colours, so their layers depend only on the model.
std::vector<TextRow> add_mask_layers(std::span<const model::HeatMap> masks, bool has_scores,
                                     const imaging::ImageRegion& input_region,
                                     std::vector<imaging::HeatLayer>& layers) {
  constexpr float kInsideLevel = 0.8F;  // Outside it is as far below 0.5, so that the tint ends between two cells.
  std::vector<TextRow> rows;
  for (const model::HeatMap& mask : masks) {
    if (mask.label == model::kBackgroundLabel || rows.size() == kMaxListedLabelCount) {
      continue;
    }
    const std::optional<imaging::Colour> colour = add_layer(mask, layers);
    for (size_t index = 0; colour && index < mask.values.size(); ++index) {
      const int is_inside = int{has_scores} & int{mask.values[index] >= model::kMaskThreshold};
      layers.back().levels[index] = 1 - kInsideLevel + (2 * kInsideLevel - 1) * static_cast<float>(is_inside);
    }
    const double percentage = 100 * model::compute_image_fraction(mask, input_region);
    rows.push_back(
        {mask.label, has_scores ? fmt::format("{:.1f}%", percentage) : "no mask", colour.value_or(kMutedColour)});
  }
  if (!rows.empty()) {
    rows.push_back(
        create_note("Each percentage is a mask's part of the image. A mask with a coloured label is tinted."));
  }
  return rows;
}

// Depends only on the model. Without thresholds, one label's map is drawn.
size_t count_possible_layers(const model::Manifest& manifest, const model::Prediction& prediction) {
  const auto scored_count = size_t(std::ranges::count_if(prediction.heat_maps, [&](const model::HeatMap& map) {
    return std::ranges::find(manifest.labels, map.label) != manifest.labels.end();
  }));
  return prediction.heat_maps.size() - (model::has_thresholds(manifest) || scored_count == 0 ? 0 : scored_count - 1);
}

TextRow create_result_heading(const model::Manifest& manifest, std::optional<size_t> positive_count) {
  const bool is_counted = model::has_thresholds(manifest) && manifest.labels.size() <= kMaxRankedLabelCount;
  return create_heading(!positive_count           ? "No score"
                        : is_counted              ? fmt::format("Positive findings: {}", *positive_count)
                        : manifest.labels.empty() ? "Masks"
                                                  : "Scores");
}

TextRow create_result_note(const model::Manifest& manifest, bool is_out_of_range, bool has_layers) {
  return create_note(is_out_of_range ? model::describe_out_of_range(manifest)
                     : has_layers ? "Any tint shows where the model responds most to the label of that colour. It is "
                                    "not the outline of a lesion."
                                  : "");
}

// At most kFindingLength + kScoreLength characters.
std::string format_score(double score, std::optional<bool> finding) {
  const std::string decimal = fmt::format("{:.3f}", score);
  const std::string number = decimal.size() <= kScoreLength ? decimal : fmt::format("{:.1e}", score);
  return (!finding ? "" : *finding ? "positive  " : "negative  ") + number;
}

// The rows that can replace each other in add_findings().
std::vector<std::vector<TextRow>> list_alternative_rows(const model::Manifest& manifest) {
  const size_t label_count = manifest.labels.size() <= kMaxRankedLabelCount ? manifest.labels.size() : 0;
  std::vector<std::vector<TextRow>> alternatives = {
      {create_result_note(manifest, true, false), create_result_note(manifest, false, true),
       create_result_note(manifest, false, false)},
      {create_result_heading(manifest, std::nullopt), create_result_heading(manifest, 0)}};
  for (size_t count = 1; count <= label_count; ++count) {
    alternatives.back().push_back(create_result_heading(manifest, count));
  }
  for (size_t index = 0; index < label_count; ++index) {
    // If every label is listed, only their order changes, so each keeps its own height.
    if (index == 0 || label_count <= kMaxListedLabelCount) {
      alternatives.emplace_back();
    }
    for (const bool is_bold : {false, true}) {
      alternatives.back().push_back({.text = manifest.labels[index], .value = "0", .is_bold = is_bold});
    }
  }
  return alternatives;
}

// Adds the same number of rows and layers for every result of a model. An out-of-range result has no logits.
void add_findings(const RequestRecord& record, const imaging::ImageRegion& input_region, OverlayContents& contents) {
  const model::Manifest& manifest = record.version->manifest;
  const bool has_scores = !record.is_out_of_range;
  const std::vector<int64_t> zero_logits(model::get_output_element_count(manifest.program));
  model::Prediction prediction =
      model::compute_prediction(manifest, has_scores ? record.logits_fixed_point : zero_logits);
  model::restrict_heat_maps(manifest, prediction.heat_maps);
  auto& [rows, layers] = contents;
  const std::vector<TextRow> mask_rows = add_mask_layers(prediction.masks, has_scores, input_region, layers);
  const size_t mask_layer_count = layers.size();
  const bool has_thresholds = model::has_thresholds(manifest);
  const size_t positive_count = std::ranges::count(prediction.findings, std::optional(true));
  rows.push_back(create_result_heading(manifest, has_scores ? std::optional(positive_count) : std::nullopt));
  std::vector<size_t> ranking = model::rank_labels(manifest, prediction);
  ranking.resize(ranking.size() > kMaxRankedLabelCount ? 0 : std::min(ranking.size(), kMaxListedLabelCount));
  for (const size_t index : ranking) {
    const std::optional<bool> finding = prediction.findings[index];
    TextRow row = {.text = manifest.labels[index],
                   .value = has_scores ? format_score(prediction.scores[index], finding) : "no score",
                   .is_bold = has_scores && finding.value_or(!has_thresholds && index == ranking[0])};
    if (const auto map = std::ranges::find(prediction.heat_maps, row.text, &model::HeatMap::label);
        row.is_bold && map != prediction.heat_maps.end() && !map->is_empty) {
      row.colour = add_layer(*map, layers).value_or(row.colour);
    }
    rows.push_back(std::move(row));
  }
  if (const size_t omitted_count = manifest.labels.size() - ranking.size(); omitted_count > 0) {
    rows.push_back(create_note(fmt::format("Labels that are not listed: {}", omitted_count)));
  }
  for (size_t row_count = 0; const model::HeatMap& map : prediction.heat_maps) {
    if (std::ranges::count(manifest.labels, map.label) == 0 && row_count++ < kLayerColours.size()) {
      const auto colour = has_scores && !map.is_empty ? add_layer(map, layers) : std::nullopt;
      rows.push_back({map.label,
                      colour                       ? "map"
                      : has_scores && map.is_empty ? "empty"
                                                   : "not drawn",
                      colour.value_or(kMutedColour)});
    }
  }
  // Invisible layers replace those of negative findings.
  const size_t max_layer_count = mask_layer_count + count_possible_layers(manifest, prediction);
  while (layers.size() < max_layer_count && add_layer(prediction.heat_maps[0], layers)) {
    std::ranges::fill(layers.back().levels, 0);
  }
  // Counts the invisible layers too, so that the note does not depend on the findings.
  rows.push_back(create_result_note(manifest, record.is_out_of_range, layers.size() > mask_layer_count));
  rows.insert(manifest.labels.empty() ? rows.end() - 1 : rows.end(), mask_rows.begin(), mask_rows.end());
}

std::vector<TextRow> describe_patient(const imaging::DicomAttributes& source) {
  const imaging::DicomAttributes text = convert_attributes_to_utf8(source);  // The panel marks each invalid byte.
  std::vector<TextRow> rows;
  std::string name = absl::StrReplaceAll(text.patient_name, {{"^", " "}});
  if (absl::StripAsciiWhitespace(&name); !name.empty()) {
    rows.push_back(create_heading(name));
  }
  for (const auto& [title, value] : {std::pair("Patient ID", text.patient_id),
                                     {"Accession", text.accession_number},
                                     {"Study date", text.study_date}}) {
    if (!value.empty()) {
      rows.push_back({.text = fmt::format("{}: {}", title, value), .colour = kMutedColour});
    }
  }
  return rows;
}

}  // namespace

std::string describe_missing_scores(const RequestRecord& record) {
  if (record.is_out_of_range) {
    return model::describe_out_of_range(record.version->manifest);
  }
  return record.state == RequestState::kSucceeded ? "" : "The image was not scored: " + record.error.message;
}

imaging::ImageRegion find_input_region(const RequestRecord& record, const imaging::DicomAttributes& image) {
  const imaging::Preprocessing& preprocessing = record.version->manifest.preprocessing;
  uint32_t height = 0;
  uint32_t width = 0;
  if (!absl::SimpleAtoi(image.row_count, &height) || !absl::SimpleAtoi(image.column_count, &width) || height == 0 ||
      width == 0) {
    return imaging::find_input_region(preprocessing.height, preprocessing.width, preprocessing);
  }
  if (imaging::find_patient_reorientation(image).value_or(imaging::Reorientation()).is_transposed) {
    std::swap(height, width);
  }
  return imaging::find_input_region(height, width, preprocessing);
}

imaging::ImageRegion find_input_region(const RequestRecord& record, const imaging::Preview& preview) {
  return imaging::find_input_region(preview.source_height, preview.source_width,
                                    record.version->manifest.preprocessing);
}

OverlayContents describe_overlay(const RequestRecord& record, const imaging::ImageRegion& input_region) {
  const model::Manifest& manifest = record.version->manifest;
  OverlayContents contents;
  std::vector<TextRow>& rows = contents.rows;
  if (record.state == RequestState::kSucceeded) {
    add_findings(record, input_region, contents);
  } else {
    rows = {create_heading("No result"), create_note(describe_missing_scores(record))};
  }
  if (record.is_range_unchecked) {
    rows.push_back(create_note(std::string(kUncheckedRangeNotice)));
  }
  rows.push_back({.text = "Model: " + manifest.name, .is_bold = true, .max_line_count = 4, .starts_section = true});
  if (!manifest.vendor.empty()) {
    rows.push_back(create_note("Vendor: " + manifest.vendor));
  }
  if (!record.is_unbound) {
    rows.push_back(create_note("Version: " + record.version->id.to_hex()));
  }
  if (!manifest.intended_use.empty()) {
    rows.push_back(create_note("Intended use: " + manifest.intended_use));
  }
  rows.push_back(create_note(
      "Computed automatically, and not verified by a physician. This is a reduced copy: read the original image."));
  rows.back().starts_section = true;
  return contents;
}

Result<std::shared_ptr<const imaging::TextPanel>> prepare_text_panel(const model::ModelVersion& version) {
  using Entry = std::pair<std::pair<ModelVersionId, std::vector<std::optional<double>>>,
                          std::shared_ptr<const imaging::TextPanel>>;
  const Entry::first_type key = {version.id, version.manifest.thresholds};  // A site may have its own thresholds.
  static std::mutex mutex;
  static std::list<Entry> entries;  // The most recently used one is first.
  const std::scoped_lock lock(mutex);
  if (const auto entry = std::ranges::find(entries, key, &Entry::first); entry != entries.end()) {
    entries.splice(entries.begin(), entries, entry);
  } else {
    const size_t value_length = kScoreLength + (model::has_thresholds(version.manifest) ? kFindingLength : 0);
    TWINFER_ASSIGN_OR_RETURN(imaging::TextPanel panel,
                             imaging::TextPanel::create(list_alternative_rows(version.manifest), value_length));
    entries.emplace_front(key, std::make_shared<const imaging::TextPanel>(std::move(panel)));
    entries.resize(std::min(entries.size(), kMaxPanelCount));
  }
  return entries.front().second;
}

Result<imaging::Image> render_result(const RequestRecord& record, const imaging::Preview& preview,
                                     const imaging::DicomAttributes& source) {
  TWINFER_RETURN_IF_ERROR(imaging::initialize_dcmtk());
  const OverlayContents contents = describe_overlay(record, find_input_region(record, preview));
  std::vector<TextRow> rows = describe_patient(source);
  rows.insert(rows.end(), contents.rows.begin(), contents.rows.end());
  TWINFER_ASSIGN_OR_RETURN(const auto panel, prepare_text_panel(*record.version));
  return imaging::render_overlay(preview, record.version->manifest.preprocessing, contents.layers, *panel,
                                 std::move(rows));
}

Result<std::string> render_result_on_file(const RequestRecord& record, imaging::DecoderPool& decoders,
                                          std::string_view file_contents) {
  const model::Manifest& manifest = record.version->manifest;
  imaging::Preview preview;
  TWINFER_ASSIGN_OR_RETURN(
      const imaging::PixelTensor pixels,
      decoders.preprocess_image(file_contents, manifest.preprocessing, /*checks_content=*/false, &preview));
  const Result<RingArray> input = model::quantize_pixels(manifest, pixels);
  if (!input.is_ok() || compute_input_checksum(*input) != record.input_checksum) {
    return make_error(ErrorCode::kPermissionDenied, "the file is not the image that request {} has scored",
                      record.id.to_hex());
  }
  imaging::DicomAttributes source;
  if (imaging::is_dicom(file_contents)) {
    TWINFER_ASSIGN_OR_RETURN(source, decoders.read_dicom_attributes(file_contents));
  }
  TWINFER_ASSIGN_OR_RETURN(const imaging::Image picture, render_result(record, preview, source));
  return imaging::encode_png(picture);
}

}  // namespace twinfer::gateway
