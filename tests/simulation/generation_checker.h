// Checks the frames of the jobs with which a pair generates its bundles. A secret that served twice would repeat a part
// of a message: a nonce, a base OT's point, a tree's first correction, a digest, or a tile's key and fractions.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "pipeline/frame.h"

namespace twinfer::simulation {

class GenerationChecker {
 public:
  // Each returns the description of a violation of single use, if there is one.
  std::optional<std::string> check_sent_frame(const std::string& sender, const pipeline::FrameHeader& frame,
                                              Bytes payload);
  std::optional<std::string> check_received_frame(const std::string& receiver,
                                                  const pipeline::FrameHeader& frame) const;

  // Whether both servers have started the last job of the bundle in that session.
  bool is_generated(SessionId session_id, BundleId bundle_id) const;
  size_t get_piece_count() const { return piece_hashes_.size(); }

 private:
  struct JobState {
    SessionId session_id;
    std::set<std::string> starters;
  };

  std::optional<std::string> check_order(const std::string& server, const pipeline::FrameHeader& frame) const;

  std::map<pipeline::JobId, JobState> jobs_;
  absl::flat_hash_set<size_t> piece_hashes_;
};

}  // namespace twinfer::simulation
