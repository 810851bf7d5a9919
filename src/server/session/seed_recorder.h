// Records the seeds that a session draws, so that `twinfer audit` can find one that repeats.
#pragma once

#include "server/context.h"

namespace twinfer::server {

// Every draw is one seed. Used on the event loop only.
class SeedRecorder final : public RandomSource {
 public:
  SeedRecorder(ServerContext& server, SessionId session_id) : server_(server), session_id_(session_id) {}

  void fill_bytes(MutableBytes output) override {
    server_.random.fill_bytes(output);
    record_seed(output);
  }
  // For a seed that was drawn elsewhere.
  void record_seed(Bytes seed) { server_.ledger_writer.record_seed(session_id_, server_.config.location.party, seed); }

 private:
  ServerContext& server_;
  SessionId session_id_;
};

}  // namespace twinfer::server
