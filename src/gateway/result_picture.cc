#include "gateway/result_picture.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "gateway/dicom/image_identifiers.h"
#include "gateway/spool/input_codec.h"
#include "imaging/dicom/dataset.h"
#include "model/contract.h"

namespace twinfer::gateway {
namespace {

using imaging::kMutedColour;
using imaging::TextRow;

constexpr size_t kMaxListedLabelCount = 20;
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

// Depends only on the model. Without thresholds, one label's map is drawn.
size_t count_possible_layers(const model::Manifest& manifest, const model::Prediction& prediction) {
  const auto scored_count = size_t(std::ranges::count_if(prediction.heat_maps, [&](const model::HeatMap& map) {
    return std::ranges::find(manifest.labels, map.label) != manifest.labels.end();
  }));
  return prediction.heat_maps.size() - (model::has_thresholds(manifest) || scored_count == 0 ? 0 : scored_count - 1);
}

void add_findings(const model::Manifest& manifest, const model::Prediction& prediction, OverlayContents& contents) {
  auto& [rows, layers] = contents;
  const bool has_thresholds = model::has_thresholds(manifest);
  const auto positive_count = std::ranges::count(prediction.findings, std::optional(true));
  rows.push_back(create_heading(has_thresholds ? fmt::format("Positive findings: {}", positive_count) : "Scores"));
  std::vector<size_t> ranking = model::rank_labels(manifest, prediction);
  ranking.resize(std::min(ranking.size(), kMaxListedLabelCount));
  for (const size_t index : ranking) {
    const std::optional<bool> finding = prediction.findings[index];
    const char* call = !finding ? "" : *finding ? "positive  " : "negative  ";
    TextRow row = {.text = manifest.labels[index],
                   .value = fmt::format("{}{:.3f}", call, prediction.scores[index]),
                   .is_bold = finding.value_or(!has_thresholds && index == ranking[0])};
    if (const auto map = std::ranges::find(prediction.heat_maps, row.text, &model::HeatMap::label);
        row.is_bold && map != prediction.heat_maps.end()) {
      row.colour = add_layer(*map, layers).value_or(row.colour);
    }
    rows.push_back(std::move(row));
  }
  if (const size_t omitted_count = manifest.labels.size() - ranking.size(); omitted_count > 0) {
    rows.push_back(create_note(fmt::format("Labels that are not listed: {}", omitted_count)));
  }
  for (const model::HeatMap& map : prediction.heat_maps) {
    const bool has_score = std::ranges::find(manifest.labels, map.label) != manifest.labels.end();
    if (const auto colour = has_score ? std::nullopt : add_layer(map, layers)) {
      rows.push_back({map.label, "map", *colour});
    }
  }
  // The drawing time shifts later scans, which servers see. So invisible layers replace those of negative findings.
  const size_t max_layer_count = count_possible_layers(manifest, prediction);
  while (layers.size() < max_layer_count && add_layer(prediction.heat_maps[0], layers)) {
    std::ranges::fill(layers.back().levels, 0);
  }
  if (!layers.empty()) {
    rows.push_back(
        create_note("A tint shows where the model responds most to the label of that colour. It is not the "
                    "outline of a lesion."));
  }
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
  return record.state == RequestState::kSucceeded ? "" : "The image was not scored: " + record.error.message;
}

OverlayContents describe_overlay(const RequestRecord& record) {
  const model::Manifest& manifest = record.version->manifest;
  OverlayContents contents;
  std::vector<TextRow>& rows = contents.rows;
  if (record.state == RequestState::kSucceeded) {
    add_findings(manifest, model::compute_prediction(manifest, record.logits_fixed_point), contents);
  } else {
    rows = {create_heading("No result"), create_note(describe_missing_scores(record))};
  }
  rows.push_back({.text = "Model: " + manifest.name, .is_bold = true, .max_line_count = 4, .starts_section = true});
  if (!manifest.vendor.empty()) {
    rows.push_back(create_note("Vendor: " + manifest.vendor));
  }
  rows.push_back(create_note("Version: " + record.version->id.to_hex()));
  if (!manifest.intended_use.empty()) {
    rows.push_back(create_note("Intended use: " + manifest.intended_use));
  }
  rows.push_back(create_note(
      "Computed automatically, and not verified by a physician. This is a reduced copy: read the original image."));
  rows.back().starts_section = true;
  return contents;
}

Result<imaging::Image> render_result(const RequestRecord& record, const imaging::Preview& preview,
                                     const imaging::DicomAttributes& source) {
  TWINFER_RETURN_IF_ERROR(imaging::initialize_dcmtk());
  const OverlayContents contents = describe_overlay(record);
  std::vector<TextRow> rows = describe_patient(source);
  rows.insert(rows.end(), contents.rows.begin(), contents.rows.end());
  return imaging::render_overlay(preview, record.version->manifest.preprocessing, contents.layers, std::move(rows));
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
