// Concurrent, suspended and killed vendor commands, while servers lose power or disks, certificates are revoked and
// pairs are added. The servers are only model stores, so that a run has many schedules.
#include <spdlog/spdlog.h>

#include <list>

#include "model_lifecycle_fixture.h"
#include "simulation/process.h"
#include "simulation/register_history.h"

namespace twinfer::simulation {
namespace {

constexpr uint64_t kRegisterSeedCount = 100;
constexpr size_t kEpochCount = 4;
constexpr size_t kEventsPerEpoch = 120;
constexpr size_t kMaxRunningCommandCount = 3;
constexpr size_t kMaxPairCount = 4;

enum class Operation { kActivation, kRetirement, kRestriction, kRenewal };
constexpr std::array kOperations{Operation::kActivation, Operation::kRetirement, Operation::kRestriction,
                                 Operation::kRenewal};

class RegisterSimulation : LifecycleCluster {
 public:
  RegisterSimulation(uint64_t seed, size_t pair_count, size_t max_pair_count)
      : LifecycleCluster(2 * max_pair_count), generator_(seed), pair_count_(pair_count) {
    spdlog::set_level(spdlog::level::critical);
    client::Publisher publisher(loop_, *network_, list_pairs(pair_count_), vendor_.organisation, *signer_, verifier_);
    for (const Shares* shares : versions_) {
      EXPECT_TRUE(wait_for_result<Result<ServerReport>>([&](auto on_done) {
                    publisher.publish_version(*shares, on_done);
                  }).is_ok());
    }
    internet_.set_message_observer([this](const auto& sender, const auto& receiver, transport::Message& message) {
      observe_message(sender, receiver, message);
    });
    for (size_t index = 0; index < 2 * pair_count_; ++index) {
      start_replication(index, pair_count_);
    }
    EXPECT_TRUE(run_command(Operation::kActivation, first_));
  }

  // Each epoch has at most one lost disk, new pair or simultaneous loss of disks, and ends when the servers have copied
  // what they lack.
  void run_epoch() {
    const size_t special_event_index = generator_.draw_index(kEventsPerEpoch);
    for (size_t index = 0; index < kEventsPerEpoch; ++index) {
      index == special_event_index ? start_special_event() : start_event();
      loop_.run_for(generator_.draw_duration(generator_.draw_event(5) ? 6s : 100ms));
    }
    finish_commands();
  }

  // Returns whether the first command was still running after `message_count` of its messages.
  bool run_after_kill(Operation killed, size_t message_count, Operation next, size_t unreachable_index) {
    Command& command = start_command(killed, second_, pair_count_, /*clock_ms=*/300 * kSecondMs);
    loop_.run_until([&] { return command.message_count == message_count || command.is_confirmed.has_value(); }, 1min);
    const bool is_killed = !command.is_confirmed.has_value();
    commands_.clear();
    Command& next_command =
        start_command(next, next == killed && next == Operation::kActivation ? first_ : second_, pair_count_, 0);
    internet_.set_partitioned(next_command.identity.name, fmt::format("server{}", unreachable_index), true);
    loop_.run_until([&] { return next_command.is_confirmed.has_value(); }, 10min);
    // Only the killed command's record can cause a refusal.
    const bool may_conflict =
        next == Operation::kRenewal || (next != killed && next != Operation::kRestriction &&
                                        killed != Operation::kRestriction && killed != Operation::kRenewal);
    EXPECT_TRUE(next_command.is_confirmed.value_or(false) || may_conflict);
    finish_commands();
    return is_killed;
  }

  void check_surviving_pair() {
    // A revocation stops the model until the next activation and restriction.
    const Shares* active = nullptr;
    for (const Shares* shares : versions_) {
      active = run_command(Operation::kActivation, *shares) ? shares : active;
    }
    if (active == nullptr) {  // Every version was retired while the activation was revoked.
      ASSERT_FALSE(verifier_.revoked_names.empty());
      return;
    }
    ASSERT_TRUE(run_command(Operation::kRestriction, first_));
    const std::string hospital_name = commands_.back().identity.name;
    finish_commands();
    const size_t leader_index = 2 * generator_.draw_index(pair_count_);
    for (std::unique_ptr<Process>& process : processes_) {
      process.reset();
    }
    restart_after_power_loss(leader_index);
    restart_after_power_loss(leader_index + 1);
    EXPECT_EQ(run_command(Operation::kRestriction, first_), pair_count_ == 1);
    loop_.run_for(2s);
    for (const size_t index : {leader_index, leader_index + 1}) {
      EXPECT_TRUE(is_serving(index, *active));
      EXPECT_EQ(check_access(index, hospital_name).is_ok(), pair_count_ > 1);
    }
    event_counts_["surviving_pair"] += size_t{pair_count_ > 1};
  }

  size_t get_confirmed_count() const { return history_.get_confirmed_count(); }
  const std::map<std::string, size_t>& get_event_counts() const { return event_counts_; }

 private:
  struct Command {
    Command(RegisterSimulation& simulation, const std::string& name, size_t pair_count)
        : identity{Role::kVendor, "vendor", name},
          loop(simulation.loop_),
          network(simulation.internet_.create_network(name, identity, loop)),
          publisher(loop, *network, simulation.list_pairs(pair_count), identity.organisation, signer,
                    simulation.vendor_verifier_) {}

    identity::Identity identity;
    identity::testing::FakeSigner signer{identity};
    server::testing::PausableEventLoop loop;
    std::unique_ptr<transport::Network> network;
    client::Publisher publisher;
    size_t server_count = 0;
    std::set<std::string> listed_server_names;
    size_t message_count = 0;  // From the first prepare on, in both directions.
    std::optional<bool> is_confirmed;
    Lifetime lifetime;
  };

  void observe_message(const identity::Identity& sender, const identity::Identity& receiver,
                       transport::Message& message) {
    bool is_prepare = false;
    if (sender.role == Role::kVendor) {
      const wire::VendorRequest request = *message.parse_header<wire::VendorRequest>();
      history_.record_request(sender.name, request);
      is_prepare = request.has_prepare();
    }
    for (Command& command : commands_) {
      if (command.identity == receiver && message.parse_header<wire::VendorResponse>()->has_inventory() &&
          command.listed_server_names.insert(sender.name).second &&
          2 * command.listed_server_names.size() > command.server_count) {
        history_.record_listing(receiver.name);
      }
      if ((command.identity == sender || command.identity == receiver) && (is_prepare || command.message_count > 0)) {
        ++command.message_count;
      }
    }
  }

  // A restriction admits only the hospital that has the command's name.
  Command& start_command(Operation operation, const Shares& shares, size_t pair_count, uint64_t clock_ms) {
    const std::string name = fmt::format("command{}", command_count_++);
    Command& command = commands_.emplace_back(*this, name, pair_count);
    command.server_count = 2 * pair_count;
    history_.record_start(name);
    model::LifecycleRecord change{RecordKind::kRestriction, "tiny", clock_ms, {}, false, {name}};
    if (operation != Operation::kRestriction) {
      change = {operation == Operation::kActivation ? RecordKind::kActivation : RecordKind::kRetirement, "tiny",
                clock_ms, shares[0].version->id};
    }
    const auto on_done = [this, &command](const Result<ServerReport>& report) {
      command.is_confirmed = report.is_ok();
      if (report.is_ok()) {
        history_.record_confirmation(command.identity.name);
      }
    };
    command.publisher.list_models([=, &command](const Result<client::ModelListing>& listing) {
      if (!listing.is_ok()) {
        on_done(listing.get_error());
      } else if (operation == Operation::kRenewal) {
        command.publisher.renew_records(*listing, /*includes_revoked=*/true, on_done);
      } else {
        command.publisher.change_version(*listing, change, on_done);
      }
    });
    return command;
  }
  bool run_command(Operation operation, const Shares& shares) {
    const Command& command = start_command(operation, shares, pair_count_, 0);
    loop_.run_until([&] { return command.is_confirmed.has_value(); }, 10min);
    return command.is_confirmed.value_or(false);
  }
  void start_random_command() {
    // Retirements are rare, since they are permanent.
    const Operation operation =
        generator_.draw_event(8)
            ? Operation::kRetirement
            : generator_.draw_element({Operation::kActivation, Operation::kRestriction, Operation::kRenewal});
    event_counts_["concurrent_command"] += size_t{!commands_.empty()};
    event_counts_["restriction"] += size_t{operation == Operation::kRestriction};
    const Command& command = start_command(operation, *versions_[generator_.draw_index(versions_.size())],
                                           has_new_pair_ && generator_.draw_event(50) ? pair_count_ - 1 : pair_count_,
                                           generator_.draw_index(1'000'000'000));
    for (size_t index = 0; index < server_count_; ++index) {
      const std::string server_name = fmt::format("server{}", index);
      internet_.set_link_conditions(command.identity.name, server_name,
                                    {.delay = generator_.draw_duration(generator_.draw_event(30) ? 60ms : 5ms)});
    }
  }

  void restart_after_power_loss(size_t index) {
    processes_[index].reset();
    disks_[index]->lose_power();
    start_process(index);
    start_replication(index, pair_count_);
  }
  void start_event() {
    commands_.remove_if([](const Command& command) { return command.is_confirmed.has_value(); });
    const size_t event_index = generator_.draw_index(20);
    if (commands_.size() < kMaxRunningCommandCount && (commands_.empty() || event_index < 8)) {
      start_random_command();
      return;
    }
    const auto command = std::next(commands_.begin(), static_cast<ptrdiff_t>(generator_.draw_index(commands_.size())));
    const size_t server_index = generator_.draw_index(2 * pair_count_);
    if (event_index < 12) {
      command->loop.set_paused(true);
      loop_.post_after(generator_.draw_duration(1s),
                       command->lifetime.bind_callback([command] { command->loop.set_paused(false); }));
    } else if (event_index < 14) {
      ++event_counts_["killed_command"];
      commands_.erase(command);
    } else if (event_index < 17) {
      const auto set_partitioned = [this, name = command->identity.name, server_index](bool is_partitioned) {
        internet_.set_partitioned(name, fmt::format("server{}", server_index), is_partitioned);
      };
      set_partitioned(true);
      loop_.post_after(generator_.draw_duration(8s), [set_partitioned] { set_partitioned(false); });
    } else if (event_index < 18) {
      restart_after_power_loss(server_index);
    } else {
      for (size_t index = 0; index < 2 * pair_count_; ++index) {
        restart_after_power_loss(index);
      }
    }
  }
  void start_special_event() {
    const size_t event_index = generator_.draw_index(6);
    if (event_index == 0) {
      revoke_certificates();
    } else if (event_index == 2 && pair_count_ > 2) {
      lose_disks_while_first_pair_is_isolated();
    } else if (event_index == 1 && pair_count_ > 1 && 2 * pair_count_ < server_count_) {
      add_pair();
    } else {
      ++event_counts_["lost_disk"];
      // With a single pair, no server could copy the shares again.
      const size_t index = generator_.draw_index(2 * pair_count_);
      std::erase_if(disks_[index]->durable_files,
                    [this](const auto& file) { return pair_count_ > 1 || !file.first.ends_with(".share"); });
      if (generator_.draw_event(50) && old_files_.contains(index)) {
        disks_[index]->durable_files = old_files_.at(index);
      }
      restart_after_power_loss(index);
    }
  }
  // The first pair has all ballots and records. The others restart together, on empty or old disks.
  void lose_disks_while_first_pair_is_isolated() {
    finish_commands();
    set_isolated({0, 1}, true);
    loop_.post_after(generator_.draw_duration(20s), [this] { set_isolated({0, 1}, false); });
    const bool restores_old_files = generator_.draw_event(50);
    for (size_t index = 2; index < 2 * pair_count_; ++index) {
      std::erase_if(disks_[index]->durable_files, [](const auto& file) { return !file.first.ends_with(".share"); });
      if (restores_old_files) {
        disks_[index]->durable_files = old_files_.at(index);
      }
      restart_after_power_loss(index);
    }
  }
  void revoke_certificates() {
    ++event_counts_["revocation"];
    for (size_t index = 0; index < command_count_; ++index) {
      if (generator_.draw_event(50)) {
        verifier_.revoked_names.insert(fmt::format("command{}", index));
      }
    }
    loop_.post_after(generator_.draw_duration(5s), [this] { vendor_verifier_ = verifier_; });
    for (size_t index = 0; index < 2 * pair_count_; ++index) {
      processes_[index]->store->get_records().verify_records();
    }
  }
  // The running servers get the new cluster file at their next restart, or at the epoch's end.
  void add_pair() {
    ++event_counts_["new_pair"];
    ++pair_count_;
    has_new_pair_ = true;
    restart_after_power_loss(2 * pair_count_ - 2);
    restart_after_power_loss(2 * pair_count_ - 1);
  }

  void finish_commands() {
    const auto has_ended = [](const Command& command) { return command.is_confirmed.has_value(); };
    EXPECT_TRUE(loop_.run_until([&] { return std::ranges::all_of(commands_, has_ended); }, 10min));
    // A starting server copies from all servers of its operator.
    for (size_t index = 0; index < 2 * pair_count_; ++index) {
      restart_after_power_loss(index);
      loop_.run_for(2s);
    }
    loop_.run_for(10s);
    has_new_pair_ = false;
    report_violation(history_.find_order_violation());
    for (size_t index = 0; index < 2 * pair_count_; ++index) {
      // Without another server of its operator, a server gets its records from its partner, which is not simulated.
      if (pair_count_ > 1) {
        report_violation(history_.find_undone_change(processes_[index]->catalog.get_records()));
      }
      old_files_.try_emplace(index, disks_[index]->durable_files);
    }
  }
  static void report_violation(const std::string& violation) {
    if (!violation.empty()) {
      ADD_FAILURE() << "violated 'ordered changes': " << violation;
    }
  }

  const Shares third_ = *model::share_model(model::testing::build_tiny_model(3), Seed{});
  const std::vector<const Shares*> versions_{&first_, &second_, &third_};
  Generator generator_;
  size_t pair_count_;
  bool has_new_pair_ = false;
  RegisterHistory history_{verifier_};
  std::list<Command> commands_;
  size_t command_count_ = 0;
  std::map<std::string, size_t> event_counts_;
  std::map<size_t, std::map<std::string, std::string>> old_files_;  // By server index.
};

TEST(SimulatedRegisterTest, RandomCommandsAndFaultsUndoNoConfirmedChange) {
  size_t confirmed_count = 0;
  std::map<std::string, size_t> event_counts;
  for (uint64_t seed = 0; seed < kRegisterSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RegisterSimulation simulation(seed, /*pair_count=*/1 + seed % 3, kMaxPairCount);
    const size_t initial_count = simulation.get_confirmed_count();
    for (size_t index = 0; index < kEpochCount; ++index) {
      simulation.run_epoch();
    }
    confirmed_count += simulation.get_confirmed_count() - initial_count;
    simulation.check_surviving_pair();
    for (const auto& [name, count] : simulation.get_event_counts()) {
      event_counts[name] += count;
    }
  }
  for (const char* name : {"concurrent_command", "killed_command", "restriction", "revocation", "new_pair", "lost_disk",
                           "surviving_pair"}) {
    RecordProperty(name, static_cast<int>(event_counts[name]));
    EXPECT_GT(event_counts[name], kRegisterSeedCount / 10) << name;
  }
  RecordProperty("confirmed_count", static_cast<int>(confirmed_count));
  EXPECT_GT(confirmed_count, 10 * kRegisterSeedCount);
}

TEST(SimulatedRegisterTest, ACommandIsKilledAfterEachMessageAndFollowedByEachCommand) {
  for (const Operation killed : kOperations) {
    for (const Operation next : kOperations) {
      size_t message_count = 0;
      for (bool is_killed = true; is_killed && !HasFailure();) {
        ++message_count;
        SCOPED_TRACE(fmt::format("operation {} after {} messages of operation {}", static_cast<int>(next),
                                 message_count, static_cast<int>(killed)));
        // The first server is the first to receive each request.
        is_killed = RegisterSimulation(0, 3, 3).run_after_kill(killed, message_count, next, /*unreachable_index=*/0);
      }
      EXPECT_GT(message_count, 30);
    }
  }
}

}  // namespace
}  // namespace twinfer::simulation
