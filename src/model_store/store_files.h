// The files of the model store. The functions that take a disk block on it.
#pragma once

#include "model_store/disk.h"
#include "model_store/limits.h"

namespace twinfer::model_store {

inline std::string get_share_name(ModelVersionId version_id) { return version_id.to_hex() + ".share"; }
inline std::string get_partial_name(ModelVersionId version_id) { return version_id.to_hex() + ".partial"; }
// An empty file that exists from before a share's commit until its memory check has counted all stored versions.
inline std::string get_provisional_marker_name(ModelVersionId version_id) {
  return version_id.to_hex() + ".provisional";
}
// Only release 0.2.0 writes and reads this file. It is removed with the share.
inline std::string get_retention_name(ModelVersionId version_id) { return version_id.to_hex() + ".retained"; }
// Holds the organisation that last signed a valid record of the model, and the name's other durable state.
inline std::string get_owner_file_name(const std::string& model_name) { return model_name + ".owner"; }
std::string encode_owner_file(const wire::NameState& state);
inline std::string get_ballot_file_name(const std::string& model_name) { return model_name + ".ballot"; }
std::string encode_ballot_file(const wire::RegisterState& state);

struct LoadedShare {
  std::shared_ptr<const StoredModel> model;
  size_t byte_count = 0;
  bool is_provisional = false;  // It has the file get_provisional_marker_name().
};

// Builds the plan and measures the supply, which can take seconds.
Result<std::shared_ptr<const StoredModel>> plan_stored_model(std::shared_ptr<const model::ModelVersion> version,
                                                             const ModelStoreLimits& limits);

void log_unserved_share(const std::string& name, const Error& error);

// `name` begins with the version id that the file must have.
Result<LoadedShare> load_share(ModelDisk& disk, const std::string& name, Party party, const ModelStoreLimits& limits);

// Verifies the share file, and returns it or its weights and biases.
Result<model::ModelShare> read_model_share(ModelDisk& disk, ModelVersionId version_id, Party party);
Result<model::Parameters> read_share_parameters(ModelDisk& disk, ModelVersionId version_id, Party party);

struct StoreContents {
  std::vector<wire::SignedRecord> records;
  std::vector<LoadedShare> shares;
  model::NameStates names;
  std::map<std::string, wire::RegisterState> registers;  // By model name.
};

// Logs and skips each corrupt or unreadable file. Of a share it reads only the header, so the caller must verify it.
Result<StoreContents> read_store_contents(ModelDisk& disk, Party party, const ModelStoreLimits& limits);

// Returns the received bytes of one upload. Above `max_partial_count`, removes the partial files of abandoned uploads.
// Fails unless the share leaves as many bytes free as it takes, since the ledger needs the same disk.
Result<size_t> prepare_partial_file(ModelDisk& disk, ModelVersionId version_id,
                                    const std::map<ModelVersionId, size_t>& upload_byte_counts,
                                    size_t max_partial_count);

// A failure leaves a file that is never served, and that the next start removes.
void remove_version_files(ModelDisk& disk, ModelVersionId version_id);

// Atomic and durable.
Status replace_file(ModelDisk& disk, const std::string& name, const std::string& contents);

}  // namespace twinfer::model_store
