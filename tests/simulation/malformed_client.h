// A client that sends both servers of a pair random requests: unmatched, repeated, cancelled, truncated, of the wrong
// size or version, or in the wrong role. It may also never read its responses.
#pragma once

#include "simulation/vendor.h"

namespace twinfer::simulation {

class MalformedClient {
 public:
  MalformedClient(Environment& environment, const std::string& name, const config::PairEntry& pair,
                  const model::ModelVersion& version, Duration duration);

 private:
  void send_request();

  Generator& generator_;
  const model::ModelVersion& version_;
  Process process_;
  std::array<std::unique_ptr<transport::Connection>, 2> connections_;
};

}  // namespace twinfer::simulation
