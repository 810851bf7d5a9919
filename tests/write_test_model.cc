// Writes a seeded test model, so that multi-process tests need no compiler.
#include <CLI/CLI.hpp>

#include "model/model_file.h"
#include "model/testing/test_models.h"

int main(int argument_count, char** arguments) {
  using namespace twinfer::model;
  std::string kind;
  uint64_t seed = 0;
  std::filesystem::path path;
  bool omits_clips = false;
  CLI::App application("Example: write_test_model random 7 model.twm");
  application.add_option("kind", kind)
      ->required()
      ->check(CLI::IsMember({"tiny", "residual", "random", "masks", "masks_with_scores"}));
  application.add_option("seed", seed)->required();
  application.add_option("output", path)->required();
  application.add_flag("--without-clips", omits_clips, "A clamped activation puts the scan out of range");
  CLI11_PARSE(application, argument_count, arguments);

  CompiledModel model = kind == "tiny"       ? testing::build_tiny_model(seed)
                        : kind == "residual" ? testing::build_residual_model(seed)
                        : kind.starts_with("masks")
                            ? testing::build_segmentation_model(seed, 224, kind == "masks_with_scores")
                            : testing::build_random_model(seed);
  model = testing::set_clips(std::move(model), !omits_clips);
  model.manifest.eligibility = {{"*"}, {"*"}, {"*"}};
  if (const twinfer::Status status = write_model_file(path, model); !status.is_ok()) {
    fmt::print(stderr, "error: {}\n", status.get_error().message);
    return 1;
  }
  return 0;
}
