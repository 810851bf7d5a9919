#include "model/validation_record.h"

#include <fmt/format.h>

#include "model/weight_exposure.h"

namespace twinfer::model {

Status check_publishable_model(const CompiledModel& model) {
  TWINFER_RETURN_IF_ERROR(check_weight_exposure(model));
  const ValidationRecord& record = model.validation;
  std::vector<std::string> flags;
  if (record.calibration_image_count < kMinCalibrationImageCount) {
    flags.push_back(
        fmt::format("  --calibration DIRECTORY: at least {} distinct real scans; {}", kMinCalibrationImageCount,
                    record.calibration_image_count == 0 ? "the file is from an earlier release, which recorded none"
                                                        : fmt::format("it had {}", record.calibration_image_count)));
  }
  if (record.expected_score_image_count < kMinExpectedScoreImageCount) {
    flags.push_back(fmt::format(
        "  --expected-scores FILE.csv: rows such as 'scan.png,0.9,0.1', with the scores that your own pipeline gives "
        "at least {} distinct scans in their original size; it had {} that can show a wrong preprocessing",
        kMinExpectedScoreImageCount, record.expected_score_image_count));
  }
  if (flags.empty()) {
    return {};
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "only a local cluster takes a new model whose accuracy is unchecked. Repeat `twinfer model compile` "
      "with:\n{}",
      fmt::join(flags, "\n"));
}

}  // namespace twinfer::model
