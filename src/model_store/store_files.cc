#include "model_store/store_files.h"

#include <spdlog/spdlog.h>

#include "base/worker_pool.h"
#include "model/container.h"
#include "model/digest.h"

namespace twinfer::model_store {
namespace {

constexpr const char* kRecordTemporaryName = "record.tmp";
// Version 2 has only the owner, and is written if that is the whole state.
constexpr model::Format kOwnerFormat{"owner file", "TWINOWNR", 2};
constexpr model::Format kNameStateFormat{"owner file", "TWINOWNR", 3};
constexpr model::Format kBallotFormat{"ballot file", "TWINBALT", 1};

std::string encode_checksummed_file(const model::Format& format, const std::string& contents) {
  const std::string header = model::encode_header(format, contents);
  const model::Digest digest = model::compute_digest({model::view_as_bytes(header)});
  return header + std::string(model::view_as_text(digest));
}

Result<std::string> parse_checksummed_file(const model::Format& format, const std::string& file) {
  TWINFER_ASSIGN_OR_RETURN(const auto container, model::parse_container(format, model::view_as_bytes(file)));
  std::string contents(model::view_as_text(container.header));
  if (file != encode_checksummed_file(format, contents)) {
    return make_error(ErrorCode::kDataLoss, "its checksum is wrong");
  }
  return contents;
}

// Version 1 is the bare name.
Result<wire::NameState> parse_owner_file(const std::string& file) {
  wire::NameState state;
  if (identity::validate_name(file).is_ok()) {
    state.set_owner(file);
  } else if (const Result<std::string> message = parse_checksummed_file(kNameStateFormat, file);
             !message.is_ok() || !state.ParseFromString(*message)) {
    TWINFER_ASSIGN_OR_RETURN(const std::string owner, parse_checksummed_file(kOwnerFormat, file));
    state.set_owner(owner);
  }
  return state;
}

Status check_share_identity(const model::ModelShare& share, const std::string& name, Party party) {
  if (!name.starts_with(share.version->id.to_hex()) || share.party != party) {
    return make_error(ErrorCode::kInvalidArgument, "{} holds the share of party {} of version {}; this is party {}",
                      name, get_party_index(share.party), share.version->id.to_hex(), get_party_index(party));
  }
  return {};
}

Result<std::pair<model::ModelShare, size_t>> read_share_file(ModelDisk& disk, const std::string& name, Party party) {
  TWINFER_ASSIGN_OR_RETURN(std::string file, disk.read_file(name));
  Result<model::ModelShare> share = model::parse_share(model::view_as_bytes(file));
  explicit_bzero(file.data(), file.size());
  if (!share.is_ok()) {
    return share.get_error();
  }
  TWINFER_RETURN_IF_ERROR(check_share_identity(*share, name, party));
  return std::pair(*std::move(share), file.size());
}

struct ShareFile {
  std::string name;
  size_t byte_count = 0;
  std::shared_ptr<const model::ModelVersion> version;
};

// The name's version id authenticates the header, and only the weights remain unverified.
Result<ShareFile> read_share_header(ModelDisk& disk, const std::string& name, size_t byte_count, Party party) {
  Buffer prefix(std::min(byte_count, model::kMaxShareHeaderBytes));
  TWINFER_RETURN_IF_ERROR(disk.read_at(name, 0, prefix));
  TWINFER_ASSIGN_OR_RETURN(const model::ModelShare share, model::parse_share_header(prefix));
  TWINFER_RETURN_IF_ERROR(check_share_identity(share, name, party));
  return ShareFile{name, byte_count, share.version};
}

Result<LoadedShare> plan_share(const ShareFile& file, const ModelStoreLimits& limits) {
  TWINFER_ASSIGN_OR_RETURN(auto model, plan_stored_model(file.version, limits));
  return LoadedShare{std::move(model), file.byte_count};
}

// The records are unverified, so the result only orders the planning.
std::set<ModelVersionId> list_activated_ids(const std::vector<wire::SignedRecord>& records) {
  std::set<ModelVersionId> version_ids;
  for (const wire::SignedRecord& signed_record : records) {
    if (const auto record = model::parse_lifecycle_record(signed_record);
        record.is_ok() && record->kind == model::RecordKind::kActivation) {
      version_ids.insert(record->version_id);
    }
  }
  return version_ids;
}

LoadedShare create_unplanned_share(const ShareFile& file) {
  return {std::make_shared<const StoredModel>(
              StoredModel{.version = file.version,
                          .plan = std::make_shared<const protocol::Plan>(),
                          .supply_memory = make_error(ErrorCode::kUnavailable, "the version has no plan yet"),
                          .is_planned = false}),
          file.byte_count};
}

std::vector<LoadedShare> plan_shares(const std::vector<ShareFile>& files, const ModelStoreLimits& limits) {
  std::vector<LoadedShare> shares(files.size());
  const auto plan_file = [&](size_t index) {
    if (Result<LoadedShare> share = plan_share(files[index], limits); share.is_ok()) {
      shares[index] = *std::move(share);
    } else {
      log_unserved_share(files[index].name, share.get_error());
    }
  };
  if (limits.plans_in_parallel) {
    run_in_parallel(files.size(), plan_file);
  } else {
    for (size_t index = 0; index < files.size(); ++index) {
      plan_file(index);
    }
  }
  std::erase_if(shares, [](const LoadedShare& share) { return share.model == nullptr; });
  return shares;
}

// Ignores a file of another kind than a record, an owner or a ballot.
Status read_metadata_file(ModelDisk& disk, const std::string& name, StoreContents& contents) {
  const std::string stem = std::filesystem::path(name).stem();
  if (name.ends_with(".restriction")) {
    contents.names.restricted_names.insert(stem);
  }
  if (name.ends_with(".activation") || name.ends_with(".retirement") || name.ends_with(".claim") ||
      name.ends_with(".restriction")) {
    TWINFER_ASSIGN_OR_RETURN(const std::string file, disk.read_file(name));
    wire::SignedRecord record;
    if (!record.ParseFromString(file) || file.empty()) {
      return make_error(ErrorCode::kDataLoss, "it is corrupt or empty");
    }
    contents.records.push_back(std::move(record));
  } else if (name.ends_with(".owner")) {
    TWINFER_ASSIGN_OR_RETURN(const std::string file, disk.read_file(name));
    TWINFER_ASSIGN_OR_RETURN(const wire::NameState state, parse_owner_file(file));
    contents.names.owners.emplace(stem, state.owner());
    if (state.assignment_number() > 0) {
      contents.names.assignments[stem] = {state.assigned_owner(), state.assignment_number()};
    }
    for (const std::string& digest : state.ineffective_record_digests()) {
      contents.names.ineffective_record_digests[stem].insert(digest);
    }
  } else if (name.ends_with(".ballot")) {
    TWINFER_ASSIGN_OR_RETURN(const std::string file, disk.read_file(name));
    TWINFER_ASSIGN_OR_RETURN(const std::string message, parse_checksummed_file(kBallotFormat, file));
    wire::RegisterState state;
    if (!state.ParseFromString(message) || state.model_name() != stem) {
      return make_error(ErrorCode::kDataLoss, "it is no register state of model {}", stem);
    }
    contents.registers.emplace(stem, std::move(state));
  }
  return {};
}

}  // namespace

std::string encode_owner_file(const wire::NameState& state) {
  return state.assignment_number() == 0 && state.ineffective_record_digests().empty()
             ? encode_checksummed_file(kOwnerFormat, state.owner())
             : encode_checksummed_file(kNameStateFormat, state.SerializeAsString());
}

std::string encode_ballot_file(const wire::RegisterState& state) {
  return encode_checksummed_file(kBallotFormat, state.SerializeAsString());
}

Result<std::shared_ptr<const StoredModel>> plan_stored_model(std::shared_ptr<const model::ModelVersion> version,
                                                             const ModelStoreLimits& limits) {
  TWINFER_ASSIGN_OR_RETURN(const StoredModel planned, plan_version(std::move(version), limits.mode, limits.plan));
  return create_stored_model(planned, limits.measure_supply);
}

void log_unserved_share(const std::string& name, const Error& error) {
  spdlog::error("not serving {} until it is copied or published again: {}", name, error.message);
}

Result<LoadedShare> load_share(ModelDisk& disk, const std::string& name, Party party, const ModelStoreLimits& limits) {
  TWINFER_ASSIGN_OR_RETURN(const auto file, read_share_file(disk, name, party));
  return plan_share({name, file.second, file.first.version}, limits);
}

Result<model::ModelShare> read_model_share(ModelDisk& disk, ModelVersionId version_id, Party party) {
  TWINFER_ASSIGN_OR_RETURN(auto file, read_share_file(disk, get_share_name(version_id), party));
  return std::move(file.first);
}

Result<model::Parameters> read_share_parameters(ModelDisk& disk, ModelVersionId version_id, Party party) {
  TWINFER_ASSIGN_OR_RETURN(model::ModelShare share, read_model_share(disk, version_id, party));
  return std::move(share.parameters);
}

Result<StoreContents> read_store_contents(ModelDisk& disk, Party party, const ModelStoreLimits& limits) {
  TWINFER_ASSIGN_OR_RETURN(const auto sizes, disk.list_files());
  StoreContents contents;
  std::vector<ShareFile> share_files;
  for (const auto& [name, size] : sizes) {
    if (name.ends_with(".share")) {
      if (Result<ShareFile> file = read_share_header(disk, name, size, party); file.is_ok()) {
        share_files.push_back(*std::move(file));
      } else {
        log_unserved_share(name, file.get_error());
      }
    } else if (const Status status = read_metadata_file(disk, name, contents); !status.is_ok()) {
      spdlog::error("ignoring {}: {}", name, status.get_error().message);
    }
  }
  const std::set<ModelVersionId> activated_ids = list_activated_ids(contents.records);
  const auto deferred_begin = std::stable_partition(share_files.begin(), share_files.end(), [&](const ShareFile& file) {
    return limits.planner == nullptr || activated_ids.contains(file.version->id);
  });
  contents.shares = plan_shares({share_files.begin(), deferred_begin}, limits);
  std::transform(deferred_begin, share_files.end(), std::back_inserter(contents.shares), create_unplanned_share);
  for (LoadedShare& share : contents.shares) {
    share.is_provisional = sizes.contains(get_provisional_marker_name(share.model->version->id));
  }
  return contents;
}

Result<size_t> prepare_partial_file(ModelDisk& disk, ModelVersionId version_id,
                                    const std::map<ModelVersionId, size_t>& upload_byte_counts,
                                    size_t max_partial_count) {
  TWINFER_ASSIGN_OR_RETURN(auto sizes, disk.list_files());
  std::erase_if(sizes, [](const auto& entry) { return !entry.first.ends_with(".partial"); });
  size_t received_byte_count = sizes[get_partial_name(version_id)];
  if (received_byte_count > upload_byte_counts.at(version_id)) {
    TWINFER_RETURN_IF_ERROR(disk.remove_file(get_partial_name(version_id)));
    received_byte_count = 0;
  }
  if (sizes.size() > max_partial_count) {
    for (const auto& [current_id, byte_count] : upload_byte_counts) {
      sizes.erase(get_partial_name(current_id));
    }
    for (const auto& [name, size] : sizes) {
      TWINFER_RETURN_IF_ERROR(disk.remove_file(name));
    }
  }
  const size_t share_bytes = upload_byte_counts.at(version_id);
  const size_t needed_bytes = 2 * share_bytes - received_byte_count;
  TWINFER_ASSIGN_OR_RETURN(const size_t available_bytes, disk.get_available_bytes());
  if (available_bytes < needed_bytes) {
    TWINFER_RETURN_IF_ERROR(disk.remove_file(get_partial_name(version_id)));
    return make_error(ErrorCode::kResourceExhausted,
                      "a share of {} bytes needs {} free bytes in the data directory, which has {}", share_bytes,
                      needed_bytes, available_bytes);
  }
  return received_byte_count;
}

void remove_version_files(ModelDisk& disk, ModelVersionId version_id) {
  for (const std::string& name : {get_share_name(version_id), get_partial_name(version_id),
                                  get_retention_name(version_id), get_provisional_marker_name(version_id)}) {
    if (const Status status = disk.remove_file(name); !status.is_ok()) {
      spdlog::warn("{}", status.get_error().message);
    }
  }
}

Status replace_file(ModelDisk& disk, const std::string& name, const std::string& contents) {
  TWINFER_RETURN_IF_ERROR(disk.remove_file(kRecordTemporaryName));
  TWINFER_RETURN_IF_ERROR(disk.write_at(kRecordTemporaryName, 0, model::view_as_bytes(contents)));
  return disk.commit_file(kRecordTemporaryName, name);
}

}  // namespace twinfer::model_store
