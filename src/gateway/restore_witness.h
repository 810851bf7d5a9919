// Recognises a restored snapshot that includes the data directory, which nothing on the gateway's machine can.
//
// A server keeps each connection's last witness, which names a durable commit, and returns those of a hospital to its
// gateways. A witness of a commit that the spool lacked when it was opened shows a restore. A witness is encrypted,
// has a fixed size, and is sent at a connection's start and on a timer, so that it tells a server nothing.
//
// After a move or a recognised restore, witnesses have another key or timeline. So each also has a tag under the secret
// SpoolState::origin. Two runs with one origin have started from the same state, and each lacks the other's commits.
// A copy from the middle of a run has an origin of its own, and compares that run's witnesses with its branch point.
#pragma once

#include "base/system_event_loop.h"
#include "client/client.h"
#include "gateway/spool/spool.h"

namespace twinfer::gateway {

inline constexpr std::string_view kWitnessEvidence = "a server has witnessed a commit that it lacks";

std::string seal_witness(Spool& spool, const wire::SpoolWitness& witness);
wire::SpoolWitness create_witness(const SpoolDatabase& database, uint64_t process_id);
// Absent unless `sealed` is this spool's witness of a lost commit, and the spool has not recorded that loss.
std::optional<wire::SpoolWitness> open_lost_witness(Spool& spool, std::string_view sealed, uint64_t process_id);
// Call when a gateway has started, so that the next one gets another origin.
Status clear_origin(Spool& spool);
// For a command. Runs `loop` until the servers have returned their witnesses to `client`, and sends none. Returns
// whether one shows a restore. Absent if that is still unknown after RestoreWitness::kCollectionTimeout.
std::optional<bool> check_witnesses(SystemEventLoop& loop, client::Client& client, Spool& spool);

// Used on the event loop's thread. The references outlive it.
class RestoreWitness {
 public:
  // The longest time for which reports wait for the servers' witnesses at a start.
  static constexpr Duration kCollectionTimeout = std::chrono::seconds(5);

  RestoreWitness(EventLoop& loop, Executor& disk_executor, client::Client& client, std::shared_ptr<Spool> spool)
      : loop_(loop), disk_executor_(disk_executor), client_(client), spool_(std::move(spool)) {}

  // Precedes the first claim of a report, and the client's first connection.
  void start_exchange();

 private:
  void handle_witness(client::PairChannel& channel, const wire::Witnesses& witnesses);
  std::string seal_present_witness() const;
  void send_witnesses_periodically();
  void check_collection();
  void declare_restore();
  void update_pause();

  EventLoop& loop_;
  Executor& disk_executor_;
  client::Client& client_;
  const std::shared_ptr<Spool> spool_;
  const uint64_t process_id_ = get_system_random().generate_uint64();
  std::optional<TimePoint> collection_deadline_;
  std::optional<wire::SpoolWitness> lost_witness_;  // Until the spool has recorded the restore.
  bool has_logged_hold_ = false;
  Lifetime lifetime_;
};

}  // namespace twinfer::gateway
