// Which rows of `--expected-scores` could have shown a wrong preprocessing. See journal/publication-evidence.md.
#pragma once

#include <map>
#include <span>
#include <string>

#include "imaging/overlay/preview.h"

namespace twinfer::compiler {

enum class RowKind : uint8_t {
  kConclusive,
  kOutOfRange,       // A hospital gets no score, so none was compared.
  kSmall,            // The resize filters hardly differ.
  kSameAspectRatio,  // Stretching, cropping and padding are equal.
  kSaturated,        // The scores hardly depend on the input.
  kDuplicate,        // An earlier conclusive row has the same input.
  kRoundedMeans,     // The masks' means have too few decimals to show a wrong resize filter.
  kNoWindowing,      // No row shows the windowing, and no declaration of the vendor settles it.
};

struct ScoreEvidence {
  size_t row_count = 0;
  std::map<RowKind, size_t> row_counts_by_kind;
  double max_score_error = 0;

  size_t get_row_count(RowKind kind) const;
};

inline constexpr int kMinMaskMeanDecimalCount = 6;

bool are_all_saturated(std::span<const double> scores, double tolerance);

// Up to kSaturated, and never kOutOfRange. The other kinds depend on the program and on other rows.
RowKind classify_row(const imaging::Preview& image, std::span<const double> expected_scores,
                     const imaging::Preprocessing& preprocessing, double tolerance);

// The compiler's lines about the comparison, with the remedy for each kind of row that does not count.
std::string format_score_evidence(const ScoreEvidence& evidence, const imaging::Preprocessing& preprocessing);

}  // namespace twinfer::compiler
