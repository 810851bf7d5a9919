#include "gateway/restore_witness.h"

#include <spdlog/spdlog.h>

namespace twinfer::gateway {
namespace {

constexpr std::string_view kWitnessTable = "witness";
constexpr Duration kWitnessInterval = std::chrono::seconds(1);
constexpr Duration kCollectionCheckInterval = std::chrono::milliseconds(20);

std::string get_witness_row_key(const SpoolDatabase& database) {
  return std::to_string(database.get_initial_state().spool_id());
}

// Null unless this is the gateway's first start after `spool move`.
const wire::MovedSpool* find_moved_spool(Spool& spool) {
  const auto& moved_spools = spool.get_database().get_initial_state().moved_spools();
  const auto position = moved_spools.find(spool.get_gateway_name());
  return position != moved_spools.end() ? &position->second : nullptr;
}

std::optional<wire::SpoolWitness> open_witness(const SpoolKey& key, uint64_t spool_id, std::string_view ciphertext) {
  const auto serialized = key.open_value(kWitnessTable, std::to_string(spool_id), ciphertext);
  wire::SpoolWitness witness;
  return serialized && witness.ParseFromString(*serialized) ? std::optional(witness) : std::nullopt;
}

bool has_timeline(const wire::SpoolWitness& witness, uint64_t timeline_id) {
  return witness.timeline_id() == timeline_id || witness.recovered_timeline_id() == timeline_id;
}

bool shows_loss_at_branch_point(const wire::SpoolState& state, const wire::SpoolWitness& witness) {
  return state.has_branch_point() && has_timeline(witness, state.branch_point().timeline_id()) &&
         witness.commit_count() >= state.branch_point().commit_count();
}

bool shows_loss_before_move(Spool& spool, std::string_view ciphertext) {
  const wire::MovedSpool* moved = find_moved_spool(spool);
  if (moved == nullptr) {
    return false;
  }
  const auto witness =
      open_witness(SpoolKey::create_witness_key(moved->witness_secret()), moved->spool_id(), ciphertext);
  return witness && has_timeline(*witness, moved->timeline_id()) && witness->commit_count() >= moved->commit_count();
}

std::string add_origin_tag(Spool& spool, std::string_view ciphertext) {
  const wire::MovedSpool* moved = find_moved_spool(spool);
  const std::string& origin = moved != nullptr ? moved->origin() : spool.get_database().get_initial_state().origin();
  return std::string(ciphertext) + SpoolKey::compute_keyed_digest(model::view_as_bytes(origin), ciphertext);
}

bool has_all_witnesses(const client::PairPool& pool) {
  const std::vector<client::PairChannel*> channels = pool.get_channels();
  return channels.size() == pool.get_fleet_size() && !pool.list_reachable_servers().empty() &&
         std::ranges::none_of(channels, &client::PairChannel::awaits_witness);
}

std::optional<wire::SpoolWitness> find_lost_witness(Spool& spool, const wire::Witnesses& witnesses,
                                                    uint64_t process_id) {
  std::optional<wire::SpoolWitness> witness;
  for (int index = 0; !witness && index < std::min(witnesses.values_size(), wire::kMaxWitnessCount); ++index) {
    witness = open_lost_witness(spool, witnesses.values(index), process_id);
  }
  return witness;
}

}  // namespace

std::string seal_witness(Spool& spool, const wire::SpoolWitness& witness) {
  const SpoolDatabase& database = spool.get_database();
  return add_origin_tag(spool, database.get_key().create_witness_key().seal_value(
                                   kWitnessTable, get_witness_row_key(database), witness.SerializeAsString()));
}

wire::SpoolWitness create_witness(const SpoolDatabase& database, uint64_t process_id) {
  const wire::SpoolState state = database.get_committed_state();
  wire::SpoolWitness witness;
  witness.set_commit_count(state.commit_count());
  witness.set_database_time_us(state.database_time_us());
  witness.set_timeline_id(state.timeline_id());
  witness.set_recovered_timeline_id(state.has_recovered_timeline_id() ? state.recovered_timeline_id()
                                                                      : state.timeline_id());
  witness.set_process_id(process_id);
  return witness;
}

std::optional<wire::SpoolWitness> open_lost_witness(Spool& spool, std::string_view sealed, uint64_t process_id) {
  const SpoolDatabase& database = spool.get_database();
  if (sealed.size() <= SpoolKey::kKeyedDigestBytes) {
    return std::nullopt;
  }
  const std::string_view ciphertext = sealed.substr(0, sealed.size() - SpoolKey::kKeyedDigestBytes);
  const wire::SpoolState& initial = database.get_initial_state();
  const uint64_t timeline_id = database.get_committed_state().timeline_id();
  const wire::MovedSpool* moved = find_moved_spool(spool);
  const bool is_loss_recorded = initial.holds_new_reports() || timeline_id != initial.timeline_id() ||
                                (moved != nullptr && moved->is_loss_recorded());
  const auto witness = open_witness(database.get_key().create_witness_key(), initial.spool_id(), ciphertext);
  // A loss that the moved spool had recorded has given it another timeline.
  const bool shows_other_run = (timeline_id == initial.timeline_id() && shows_loss_before_move(spool, ciphertext)) ||
                               (!is_loss_recorded && (sealed == add_origin_tag(spool, ciphertext) ||
                                                      (witness && shows_loss_at_branch_point(initial, *witness))));
  if (!witness) {
    return shows_other_run ? std::optional(wire::SpoolWitness()) : std::nullopt;
  }
  const bool follows_opening = witness->process_id() == process_id ||
                               (spool.is_shared() && witness->database_time_us() >= initial.database_time_us());
  const bool is_lost =
      has_timeline(*witness, timeline_id) ? witness->commit_count() >= initial.commit_count() : shows_other_run;
  return is_lost && !follows_opening ? witness : std::nullopt;
}

Status clear_origin(Spool& spool) {
  return spool.get_database().run_write([&](Transaction& transaction) {
    transaction.get_state().clear_origin();
    transaction.get_state().clear_branch_point();
    transaction.get_state().set_last_gateway_name(spool.get_gateway_name());
    transaction.get_state().mutable_moved_spools()->erase(spool.get_gateway_name());
    transaction.renew_leases();  // Stores the state.
    return Status();
  });
}

std::optional<bool> check_witnesses(SystemEventLoop& loop, client::Client& client, Spool& spool) {
  const uint64_t process_id = get_system_random().generate_uint64();
  const TimePoint deadline = loop.get_time() + RestoreWitness::kCollectionTimeout;
  bool is_restored = false;
  Lifetime lifetime;
  client.set_witness_listener(lifetime.bind_callback([&](client::PairChannel&, const wire::Witnesses& witnesses) {
    is_restored = is_restored || find_lost_witness(spool, witnesses, process_id);
  }));
  client.set_needs_all_pairs(true);
  const std::function<void()> check_collection = [&] {
    // Independent of `is_restored`, which the time of the disconnection would show to a server.
    if (has_all_witnesses(client.get_pair_pool()) || loop.get_time() >= deadline) {
      loop.request_stop();
    } else {
      loop.post_after(kCollectionCheckInterval, lifetime.bind_callback([&] { check_collection(); }));
    }
  };
  loop.post([&] { check_collection(); });
  loop.run_until_stopped();
  return is_restored || has_all_witnesses(client.get_pair_pool()) ? std::optional(is_restored) : std::nullopt;
}

void RestoreWitness::start_exchange() {
  client_.set_witness_listener(lifetime_.bind_callback(
      [this](client::PairChannel& channel, const wire::Witnesses& witnesses) { handle_witness(channel, witnesses); }));
  // Also without a report, which the servers must not learn. The previous process may have used any pair.
  client_.set_needs_all_pairs(true);
  collection_deadline_ = loop_.get_time() + kCollectionTimeout;
  update_pause();
  check_collection();
  send_witnesses_periodically();
}

void RestoreWitness::handle_witness(client::PairChannel& channel, const wire::Witnesses& witnesses) {
  // Once per connection, and first, so that its time does not depend on the values.
  channel.send_witness(seal_present_witness());
  if (!lost_witness_ && (lost_witness_ = find_lost_witness(*spool_, witnesses, process_id_))) {
    update_pause();
    declare_restore();
  }
}

std::string RestoreWitness::seal_present_witness() const {
  return seal_witness(*spool_, create_witness(spool_->get_database(), process_id_));
}

void RestoreWitness::send_witnesses_periodically() {
  const std::string witness = seal_present_witness();
  for (client::PairChannel* channel : client_.get_pair_pool().get_channels()) {
    channel->send_witness(witness);
  }
  const bool holds_new_reports = spool_->get_database().get_committed_state().holds_new_reports();
  if (!std::exchange(has_logged_hold_, holds_new_reports) && holds_new_reports) {
    spdlog::warn(
        "the spool's restore has not ended, so new reports are held until POST "
        "/v1/reports/release?cause=possible_replay");
  }
  loop_.post_after(kWitnessInterval, lifetime_.bind_callback([this] { send_witnesses_periodically(); }));
}

void RestoreWitness::check_collection() {
  if (!has_all_witnesses(client_.get_pair_pool()) && loop_.get_time() < collection_deadline_) {
    loop_.post_after(kCollectionCheckInterval, lifetime_.bind_callback([this] { check_collection(); }));
    return;
  }
  collection_deadline_.reset();
  client_.set_needs_all_pairs(false);
  update_pause();
}

void RestoreWitness::declare_restore() {
  run_in_background(
      disk_executor_, 0, loop_,
      [spool = spool_] { return spool->get_database().declare_restored_before_opening(kWitnessEvidence); },
      lifetime_.bind_callback([this](const Status& status) {
        if (status.is_ok()) {
          lost_witness_.reset();
          update_pause();
        } else {
          loop_.post_after(kWitnessInterval, lifetime_.bind_callback([this] { declare_restore(); }));
        }
      }));
}

void RestoreWitness::update_pause() { spool_->get_reports().set_paused(collection_deadline_ || lost_witness_); }

}  // namespace twinfer::gateway
