// MODEL.twm.publication: the versions under which the vendor publishes a model file, and the seeds of their sharings.
//
// A sharing belongs to one pair of operators. If two clusters got the same one, an operator that is party 0 in the
// first and party 1 in the second would hold both shares. So each sharing is bound to the CA keys of its parties.
#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/random.h"
#include "model/sharing.h"

namespace twinfer::model {

// Fingerprints of CA keys, from identity::TrustStore::list_authority_keys().
using AuthorityKeys = std::set<std::string>;

struct PublicationTarget {
  // By party: the keys of each organisation that runs that party's servers.
  std::array<std::vector<AuthorityKeys>, 2> operator_keys;
  // The versions of which both parties already hold a share. Only such a version is published again to
  // other keys than the recorded ones. A record of format 1 has none.
  std::set<ModelVersionId> stored_version_ids;
  // Whether a new model must pass check_publishable_model(). A model is not new if a recorded sharing is used again,
  // or if one is in `served_version_ids`: those that any server holds, and that are not retired.
  bool requires_validation = false;
  std::set<ModelVersionId> served_version_ids;
  // By the CA key that has authenticated a server: the keys that the server's own cluster file lists for its operator.
  std::map<std::string, AuthorityKeys> endorsed_keys;
};

std::filesystem::path get_publication_path(const std::filesystem::path& model_path);

// The shares of `model`, the contents of `model_path`, for `target`. A recorded sharing is used again if each operator
// has a key that the record lists for its party, none that it has ever listed for the other, and no further key that a
// server with a recorded key does not endorse. Otherwise, or if
// `needs_new_version` is set, a new one is drawn. The record is durable before the shares are returned.
Result<std::array<ModelShare, 2>> prepare_publication(const std::filesystem::path& model_path,
                                                      const CompiledModel& model, const PublicationTarget& target,
                                                      bool needs_new_version, RandomSource& random);

// For a version that `target` serves or has activated, and of which at least one party has no share: its shares, or
// nothing if the record lacks it or does not allow `target` to have it. Besides the rule above, one party's operators
// may have any keys if a server holds the version, and the other party has only ever had its present keys. Every holder
// of one share has then been the partner of the same operators, and so cannot hold the other share.
Result<std::optional<std::array<ModelShare, 2>>> prepare_restoration(const std::filesystem::path& model_path,
                                                                     const CompiledModel& model,
                                                                     const PublicationTarget& target,
                                                                     ModelVersionId version_id);

// The recorded version ids. kNotFound if `model`, the contents of `model_path`, has not been published from there.
Result<std::set<ModelVersionId>> read_published_versions(const std::filesystem::path& model_path,
                                                         const CompiledModel& model);

}  // namespace twinfer::model
