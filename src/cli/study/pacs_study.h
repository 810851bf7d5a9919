// A validation study of the images in a PACS. See "From a PACS" in docs/reference/validation.md.
#pragma once

#include "cli/study/study_scorer.h"

namespace twinfer::cli {

Status run_pacs_study(const StudyOptions& options);

}  // namespace twinfer::cli
