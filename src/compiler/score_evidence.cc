#include "compiler/score_evidence.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace twinfer::compiler {
namespace {

// The smallest ratio of an image's side to the tensor's. With less, anti-aliasing rarely moves a score by the
// tolerance.
constexpr uint32_t kMinReductionFactor = 2;

}  // namespace

size_t ScoreEvidence::get_row_count(RowKind kind) const {
  return row_counts_by_kind.contains(kind) ? row_counts_by_kind.at(kind) : 0;
}

bool are_all_saturated(std::span<const double> scores, double tolerance) {
  return std::ranges::all_of(scores,
                             [&](double score) { return std::min(std::abs(score), std::abs(1 - score)) < tolerance; });
}

RowKind classify_row(const imaging::Preview& image, std::span<const double> expected_scores,
                     const imaging::Preprocessing& preprocessing, double tolerance) {
  if (image.source_height < kMinReductionFactor * preprocessing.height ||
      image.source_width < kMinReductionFactor * preprocessing.width) {
    return RowKind::kSmall;
  }
  if (image.source_height * preprocessing.width == image.source_width * preprocessing.height) {
    return RowKind::kSameAspectRatio;
  }
  return are_all_saturated(expected_scores, tolerance) ? RowKind::kSaturated : RowKind::kConclusive;
}

std::string format_score_evidence(const ScoreEvidence& evidence, const imaging::Preprocessing& preprocessing) {
  if (evidence.row_count == 0) {
    return "Nothing has compared this contract with your own pipeline; --expected-scores does.\n";
  }
  const size_t out_of_range_count = evidence.get_row_count(RowKind::kOutOfRange);
  std::string text = fmt::format(
      "Matches --expected-scores on {} images: the largest difference is {:.5f}. {} of them can show a wrong "
      "preprocessing.\n",
      evidence.row_count - out_of_range_count, evidence.max_score_error, evidence.get_row_count(RowKind::kConclusive));
  const auto add_line = [&](RowKind kind, std::string_view reason) {
    if (const size_t row_count = evidence.get_row_count(kind); row_count > 0) {
      text += fmt::format("  {} cannot, because {}.\n", row_count, reason);
    }
  };
  add_line(RowKind::kSmall,
           fmt::format("a side is below {}x{} pixels, which hides a wrong --resize-filter; score "
                       "original files, or enlarged copies",
                       kMinReductionFactor * preprocessing.width, kMinReductionFactor * preprocessing.height));
  add_line(RowKind::kSameAspectRatio,
           "they have the input's aspect ratio, which hides a wrong --resize; score original files, or copies that "
           "are cropped along one axis");
  add_line(RowKind::kSaturated, "all their scores are within the tolerance of 0 or 1; score less certain cases");
  add_line(RowKind::kDuplicate, "they repeat another row's image");
  add_line(RowKind::kRoundedMeans,
           fmt::format("the masks' means have fewer than {} decimals", kMinMaskMeanDecimalCount));
  add_line(RowKind::kNoWindowing,
           "no DICOM file with an uncertain score shows the --windowing. Add files with a window, scored through the "
           "conversion "
           "that made your training images, or declare that conversion's --windowing beside a DICOM row. If you have "
           "never had DICOM files, declare --windowing file");
  if (out_of_range_count > 0) {
    text += fmt::format(
        "{} further images of that file are out of range, and get no score; calibrate on such images too.\n",
        out_of_range_count);
  }
  return text;
}

}  // namespace twinfer::compiler
