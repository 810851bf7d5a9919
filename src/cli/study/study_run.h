// A validation study of files.
#pragma once

#include "cli/study/study_scorer.h"

namespace twinfer::cli {

Status run_study(const StudyOptions& options);

}  // namespace twinfer::cli
