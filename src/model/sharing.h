// Additive sharing of a model's parameters, and the share file that one operator stores (docs/reference/formats.md).
#pragma once

#include <array>
#include <memory>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/random.h"
#include "model/canary.h"
#include "model/version.h"

namespace twinfer::model {

struct ModelShare {
  std::shared_ptr<const ModelVersion> version;
  Party party = Party::kLeader;
  // Secret and stored only with this share, so that the public digest cannot confirm a guess of the weights.
  Seed salt;
  Parameters parameters;

  // Empty if the version has no canary commitment.
  std::string get_canary_key() const { return version->manifest.canary_commitment ? derive_canary_key(salt) : ""; }
};

// Both shares, by party. The shares and the version id are a function of the model and the secret `seed`, so a vendor
// who keeps the seed can resume a publish. One seed gives unrelated shares for different models.
// Refuses a model whose declared widths or norms are not proved.
Result<std::array<ModelShare, 2>> share_model(const CompiledModel& model, const Seed& seed);

Buffer serialize_share(const ModelShare& share);

// Validates an untrusted share file, and checks its contents against the digest in its version's description.
Result<ModelShare> parse_share(Bytes file);

// What parse_share_header() needs of a file's beginning.
inline constexpr size_t kMaxShareHeaderBytes = kMaxDescriptionBytes + 64;
// Sets only `version` and `party`, and checks no digest.
Result<ModelShare> parse_share_header(Bytes file_prefix);

// The memory of one party's parameters.
size_t get_share_parameter_bytes(const Program& program);

}  // namespace twinfer::model
