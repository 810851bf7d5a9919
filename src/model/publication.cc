#include "model/publication.h"

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "model/model_file.h"

namespace twinfer::model {
namespace {

constexpr const char* kFormatName = "twinfer publication 1";
constexpr size_t kMaxPublicationBytes = 4096;

using SeedText = Id<struct SeedTag>;

struct Publication {
  ModelVersionId version_id;
  Seed seed;
};

std::string format_checksum(const CompiledModel& model) {
  return fmt::format("{:02x}", fmt::join(compute_model_checksum(model), ""));
}

Result<Publication> read_publication(const std::filesystem::path& model_path, const CompiledModel& model) {
  const std::filesystem::path path = get_publication_path(model_path);
  TWINFER_ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxPublicationBytes));
  const auto json = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  const auto get_field = [&](const char* key) {
    return json.contains(key) && json[key].is_string() ? json[key].get<std::string>() : std::string();
  };
  const auto version_id = ModelVersionId::parse_hex(get_field("model_version"));
  const auto seed = SeedText::parse_hex(get_field("sharing_seed"));
  if (get_field("format") != kFormatName || !version_id.is_ok() || !seed.is_ok()) {
    return make_error(ErrorCode::kDataLoss,
                      "{} is not a valid publication record; publish with --new-version to replace it", path.string());
  }
  if (get_field("model_checksum") != format_checksum(model)) {
    return make_error(ErrorCode::kNotFound, "{} has changed since it was published as version {}", model_path.string(),
                      version_id->to_hex());
  }
  return Publication{*version_id, Seed{seed->bytes}};
}

}  // namespace

std::filesystem::path get_publication_path(const std::filesystem::path& model_path) {
  return model_path.string() + ".publication";
}

Result<std::array<ModelShare, 2>> prepare_publication(const std::filesystem::path& model_path,
                                                      const CompiledModel& model, bool needs_new_version,
                                                      RandomSource& random) {
  if (!needs_new_version) {
    const Result<Publication> recorded = read_publication(model_path, model);
    if (recorded.is_ok()) {
      TWINFER_ASSIGN_OR_RETURN(auto shares, share_model(model, recorded->seed));
      if (shares[0].version->id == recorded->version_id) {
        return shares;
      }
    } else if (recorded.get_error().code != ErrorCode::kNotFound) {
      return recorded.get_error();
    }
  }
  const Seed seed = random.generate_seed();
  TWINFER_ASSIGN_OR_RETURN(auto shares, share_model(model, seed));
  const nlohmann::ordered_json json = {{"format", kFormatName},
                                       {"model_version", shares[0].version->id.to_hex()},
                                       {"model_checksum", format_checksum(model)},
                                       {"sharing_seed", SeedText{seed.bytes}.to_hex()}};
  TWINFER_RETURN_IF_ERROR(write_file_durably(get_publication_path(model_path), json.dump(2) + "\n"));
  return shares;
}

Result<ModelVersionId> read_published_version(const std::filesystem::path& model_path, const CompiledModel& model) {
  TWINFER_ASSIGN_OR_RETURN(const Publication publication, read_publication(model_path, model));
  return publication.version_id;
}

}  // namespace twinfer::model
