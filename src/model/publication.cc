#include "model/publication.h"

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "model/model_file.h"
#include "model/validation_record.h"

namespace twinfer::model {
namespace {

using Json = nlohmann::ordered_json;
using SeedText = Id<struct SeedTag>;

constexpr const char* kFirstFormatName = "twinfer publication 1";
constexpr const char* kFormatName = "twinfer publication 2";
constexpr size_t kMaxPublicationBytes = size_t{16} << 20;

struct Sharing {
  ModelVersionId version_id;
  Seed seed;
  // By party: the keys at the last publication, and at all publications. Empty for a sharing of format 1.
  std::array<AuthorityKeys, 2> keys;
  std::array<AuthorityKeys, 2> all_keys;
};

std::string format_checksum(const CompiledModel& model) {
  return fmt::format("{:02x}", fmt::join(compute_model_checksum(model), ""));
}

// Throws a Json::exception for a missing key or a wrong type.
Result<Sharing> parse_sharing(const Json& json, bool has_keys) {
  Sharing sharing;
  TWINFER_ASSIGN_OR_RETURN(sharing.version_id, ModelVersionId::parse_hex(json.at("model_version").get<std::string>()));
  TWINFER_ASSIGN_OR_RETURN(const SeedText seed, SeedText::parse_hex(json.at("sharing_seed").get<std::string>()));
  sharing.seed = Seed{seed.bytes};
  if (has_keys) {
    json.at("ca_keys").get_to(sharing.keys);
    json.at("all_ca_keys").get_to(sharing.all_keys);
  }
  return sharing;
}

// The most recently published sharing comes first.
Result<std::vector<Sharing>> read_sharings(const std::filesystem::path& model_path, const CompiledModel& model) {
  const std::filesystem::path path = get_publication_path(model_path);
  TWINFER_ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxPublicationBytes));
  // It omits the parser's message, which can quote a seed.
  const Error format_error =
      make_error(ErrorCode::kDataLoss, "{} is not a valid publication record; publish with --new-version to replace it",
                 path.string());
  try {
    const Json json = Json::parse(text);
    const bool has_first_format = json.at("format") == kFirstFormatName;
    if (!has_first_format && json.at("format") != kFormatName) {
      return format_error;
    }
    std::vector<Sharing> sharings;
    const auto add_sharing = [&](const Json& entry) {
      Result<Sharing> sharing = parse_sharing(entry, !has_first_format);
      if (sharing.is_ok()) {
        sharings.push_back(*std::move(sharing));
        return true;
      }
      return false;
    };
    if (!(has_first_format ? add_sharing(json) : std::ranges::all_of(json.at("sharings"), add_sharing))) {
      return format_error;
    }
    if (json.at("model_checksum") != format_checksum(model)) {
      return make_error(ErrorCode::kNotFound, "{} has changed since it was published", model_path.string());
    }
    return sharings;
  } catch (const Json::exception&) {
    return format_error;
  }
}

Status write_sharings(const std::filesystem::path& model_path, const CompiledModel& model,
                      const std::vector<Sharing>& sharings) {
  Json json = {{"format", kFormatName},
               {"model_version", sharings.front().version_id.to_hex()},
               {"model_checksum", format_checksum(model)}};
  for (const Sharing& sharing : sharings) {
    json["sharings"].push_back({{"model_version", sharing.version_id.to_hex()},
                                {"sharing_seed", SeedText{sharing.seed.bytes}.to_hex()},
                                {"ca_keys", sharing.keys},
                                {"all_ca_keys", sharing.all_keys}});
  }
  return write_file_durably(get_publication_path(model_path), json.dump(2) + "\n");
}

bool has_common_key(const AuthorityKeys& first, const AuthorityKeys& second) {
  return std::ranges::any_of(first, [&](const std::string& key) { return second.contains(key); });
}

std::array<AuthorityKeys, 2> list_party_keys(const PublicationTarget& target) {
  std::array<AuthorityKeys, 2> party_keys;
  for (const size_t party_index : {0, 1}) {
    for (const AuthorityKeys& keys : target.operator_keys[party_index]) {
      party_keys[party_index].insert(keys.begin(), keys.end());
    }
  }
  return party_keys;
}

bool belongs_to_target(const Sharing& sharing, const PublicationTarget& target) {
  const bool is_stored = target.stored_version_ids.contains(sharing.version_id);
  if (sharing.keys[0].empty()) {
    return is_stored;
  }
  if (!is_stored && list_party_keys(target) != sharing.keys) {
    return false;
  }
  return std::ranges::all_of(std::array{0, 1}, [&](size_t party_index) {
    // A CA certificate is public, so a common key beside a different one does not prove that the operator is the same.
    AuthorityKeys trusted_keys = sharing.keys[party_index];
    for (const auto& [server_key, endorsed_keys] : target.endorsed_keys) {
      if (sharing.keys[party_index].contains(server_key)) {
        trusted_keys.insert(endorsed_keys.begin(), endorsed_keys.end());
      }
    }
    return std::ranges::all_of(target.operator_keys[party_index], [&](const AuthorityKeys& keys) {
      return has_common_key(keys, sharing.keys[party_index]) && std::ranges::includes(trusted_keys, keys) &&
             !has_common_key(keys, sharing.all_keys[1 - party_index]);
    });
  });
}

// With one key for each organisation, no key has joined that party since the sharing was drawn.
bool has_constant_party(const Sharing& sharing, const PublicationTarget& target) {
  const std::array<AuthorityKeys, 2> keys = list_party_keys(target);
  return std::ranges::any_of(std::array{0, 1}, [&](size_t party_index) {
    return keys[party_index] == sharing.all_keys[party_index] &&
           std::ranges::all_of(target.operator_keys[party_index], [](const auto& own) { return own.size() == 1; }) &&
           !has_common_key(keys[party_index], keys[1 - party_index]);
  });
}

Status check_new_sharing(const std::filesystem::path& model_path, const CompiledModel& model,
                         const std::vector<Sharing>& sharings, const PublicationTarget& target) {
  const Status status = check_publishable_model(model);
  if (status.is_ok() || !target.requires_validation || std::ranges::any_of(sharings, [&](const Sharing& sharing) {
        return target.served_version_ids.contains(sharing.version_id);
      })) {
    return {};
  }
  return make_error(status.get_error().code, "{}: {}\nIf this cluster has the model already, restore {} instead",
                    model_path.string(), status.get_error().message, get_publication_path(model_path).string());
}

void bind_to_target(Sharing& sharing, const PublicationTarget& target) {
  sharing.keys = list_party_keys(target);
  for (const size_t party_index : {0, 1}) {
    sharing.all_keys[party_index].insert(sharing.keys[party_index].begin(), sharing.keys[party_index].end());
  }
}

}  // namespace

std::filesystem::path get_publication_path(const std::filesystem::path& model_path) {
  return model_path.string() + ".publication";
}

Result<std::array<ModelShare, 2>> prepare_publication(const std::filesystem::path& model_path,
                                                      const CompiledModel& model, const PublicationTarget& target,
                                                      bool needs_new_version, RandomSource& random) {
  std::vector<Sharing> sharings;
  if (Result<std::vector<Sharing>> recorded = read_sharings(model_path, model); recorded.is_ok()) {
    sharings = *std::move(recorded);
  } else if (!needs_new_version && recorded.get_error().code != ErrorCode::kNotFound) {
    return recorded.get_error();
  }
  std::array<ModelShare, 2> shares;
  auto match = std::ranges::find_if(
      sharings, [&](const Sharing& sharing) { return !needs_new_version && belongs_to_target(sharing, target); });
  if (match != sharings.end()) {
    TWINFER_ASSIGN_OR_RETURN(shares, share_model(model, match->seed));
  }
  if (match == sharings.end() || shares[0].version->id != match->version_id) {
    TWINFER_RETURN_IF_ERROR(check_new_sharing(model_path, model, sharings, target));
    const Seed seed = random.generate_seed();
    TWINFER_ASSIGN_OR_RETURN(shares, share_model(model, seed));
    match = sharings.insert(sharings.end(), {shares[0].version->id, seed});
  }
  std::rotate(sharings.begin(), match, std::next(match));
  bind_to_target(sharings.front(), target);
  TWINFER_RETURN_IF_ERROR(write_sharings(model_path, model, sharings));
  return shares;
}

Result<std::optional<std::array<ModelShare, 2>>> prepare_restoration(const std::filesystem::path& model_path,
                                                                     const CompiledModel& model,
                                                                     const PublicationTarget& target,
                                                                     ModelVersionId version_id) {
  using Restoration = std::optional<std::array<ModelShare, 2>>;
  Result<std::vector<Sharing>> sharings = read_sharings(model_path, model);
  if (!sharings.is_ok()) {
    return Restoration();  // prepare_publication() reports an invalid record.
  }
  const auto match = std::ranges::find(*sharings, version_id, &Sharing::version_id);
  if (match == sharings->end() ||
      !(belongs_to_target(*match, target) ||
        (target.served_version_ids.contains(version_id) && has_constant_party(*match, target)))) {
    return Restoration();
  }
  TWINFER_ASSIGN_OR_RETURN(auto shares, share_model(model, match->seed));
  if (shares[0].version->id != version_id) {
    return Restoration();
  }
  bind_to_target(*match, target);
  TWINFER_RETURN_IF_ERROR(write_sharings(model_path, model, *sharings));
  return Restoration(std::move(shares));
}

Result<std::set<ModelVersionId>> read_published_versions(const std::filesystem::path& model_path,
                                                         const CompiledModel& model) {
  TWINFER_ASSIGN_OR_RETURN(const std::vector<Sharing> sharings, read_sharings(model_path, model));
  std::set<ModelVersionId> version_ids;
  for (const Sharing& sharing : sharings) {
    version_ids.insert(sharing.version_id);
  }
  return version_ids;
}

}  // namespace twinfer::model
