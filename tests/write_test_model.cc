// Writes a seeded test model, so that multi-process tests need no compiler.
#include <CLI/CLI.hpp>
#include <map>

#include "model/model_file.h"
#include "model/testing/test_models.h"
#include "model/testing/wide_models.h"

namespace {

using namespace twinfer::model;

const std::map<std::string, CompiledModel (*)(uint64_t seed)> kBuilders = {
    {"tiny", testing::build_tiny_model},
    {"residual", [](uint64_t seed) { return testing::build_residual_model(seed); }},
    {"random", [](uint64_t seed) { return testing::build_random_model(seed); }},
    {"random_operations",
     [](uint64_t seed) {
       return testing::build_random_model(seed, {true, true, true});
     }},
    {"products", [](uint64_t seed) { return testing::build_narrow_or_wide_product_model(seed, 32); }},
    {"masks", [](uint64_t seed) { return testing::build_segmentation_model(seed, 224); }},
    {"masks_with_scores", [](uint64_t seed) { return testing::build_segmentation_model(seed, 224, true); }}};

}  // namespace

int main(int argument_count, char** arguments) {
  std::string kind;
  std::string name;
  uint64_t seed = 0;
  std::filesystem::path path;
  bool omits_clips = false;
  CLI::App application("Example: write_test_model random 7 model.twm");
  application.add_option("kind", kind)->required()->check(CLI::IsMember(kBuilders));
  application.add_option("seed", seed)->required();
  application.add_option("output", path)->required();
  application.add_flag("--without-clips", omits_clips, "A clamped activation puts the scan out of range");
  application.add_option("--name", name, "Replaces the name of the kind");
  CLI11_PARSE(application, argument_count, arguments);

  CompiledModel model = kBuilders.at(kind)(seed);
  if (!name.empty()) {
    model.manifest.name = name;
  }
  model = testing::set_clips(std::move(model), !omits_clips);
  model.manifest.eligibility = {{"*"}, {"*"}, {"*"}};
  if (const twinfer::Status status = write_model_file(path, model); !status.is_ok()) {
    fmt::print(stderr, "error: {}\n", status.get_error().message);
    return 1;
  }
  return 0;
}
