// The parts of a simulated process that die with it: its loop, threads, randomness, memory and connections.
#pragma once

#include <map>
#include <random>

#include "base/testing/seeded_random.h"
#include "base/testing/simulated_event_loop.h"
#include "server/testing/pausable_event_loop.h"
#include "simulation/memory_account.h"
#include "simulation/wire_checker.h"
#include "transport/testing/simulated_network.h"

namespace twinfer::simulation {

// The simulation's own choices. Equal on every platform, unlike the standard distributions.
class Generator {
 public:
  explicit Generator(uint64_t seed) : engine_(seed) {}

  uint64_t draw_seed() { return engine_(); }
  size_t draw_index(size_t count) { return engine_() % count; }
  bool draw_event(size_t percent) { return draw_index(100) < percent; }
  Duration draw_duration(Duration limit) { return Duration(draw_index(limit.count() + 1)); }
  template <typename T>
  T draw_element(std::initializer_list<T> values) {
    return values.begin()[draw_index(values.size())];
  }

 private:
  std::mt19937_64 engine_;
};

// What all processes of one run share.
struct Environment {
  explicit Environment(uint64_t seed) : generator(seed), internet(loop, generator.draw_seed()), checker(loop) {}

  Generator generator;
  testing::SimulatedEventLoop loop;
  transport::testing::SimulatedInternet internet;
  WireChecker checker;
  // Makes a node deviate: may change a payload that it sends.
  std::function<void(const std::string& sender, const std::string& header, MutableBytes payload)> edit_payload;
  // With `edit_payload`: makes a server deviate, by adding the result to the out-of-range sum of each output share.
  std::function<uint64_t(const std::string& sender)> get_out_of_range_error;
  // Shows each payload in its receiver's memory.
  std::function<void(const identity::Identity& sender, MutableBytes payload)> observe_received_payload;
  bool expects_exact_results = true;
};

class ProcessLoop final : public server::testing::PausableEventLoop {
 public:
  using PausableEventLoop::PausableEventLoop;
  ~ProcessLoop() override { close_account(memory); }

  MemoryAccount memory;
  uint64_t step_count = 0;

 private:
  void run_task(Task& task) override {
    const AccountScope scope(&memory);
    ++step_count;
    task();
  }
};

// Each task takes a random time of up to `max_task_duration`, so that tasks on several threads finish out of order.
class RandomizedExecutor final : public Executor {
 public:
  RandomizedExecutor(EventLoop& loop, Generator& generator, size_t thread_count, Duration max_task_duration)
      : loop_(loop), generator_(generator), thread_count_(thread_count), max_task_duration_(max_task_duration) {}

  void submit(uint64_t priority, Task task) override;
  size_t get_thread_count() const override { return thread_count_; }
  // A stalled executor finishes no task.
  void set_stalled(bool is_stalled);

 private:
  void start_tasks();

  EventLoop& loop_;
  Generator& generator_;
  size_t thread_count_;
  Duration max_task_duration_;
  std::multimap<uint64_t, Task> tasks_;
  size_t running_count_ = 0;
  bool is_stalled_ = false;
};

// Shows the checker every message at the moment at which the process sends or receives it.
class ObservedNetwork final : public transport::Network {
 public:
  ObservedNetwork(Environment& environment, const identity::Identity& identity, EventLoop& loop);

  Result<std::unique_ptr<transport::Listener>> listen_at(const transport::Address& address,
                                                         transport::AcceptCallback on_accepted) override;
  void connect_to(const transport::Endpoint& endpoint, transport::ConnectCallback on_done) override;
  // Discards all later messages, so that the destructors of a killed process send nothing.
  void stop_sending() { is_stopped_ = true; }

 private:
  class ObservedConnection;

  Environment& environment_;
  WireChecker& checker_;
  identity::Identity identity_;
  std::unique_ptr<transport::Network> network_;
  bool is_stopped_ = false;
};

// The host of a process is its identity's name.
struct Process {
  Process(Environment& environment, const identity::Identity& identity)
      : loop(environment.loop), random(environment.generator.draw_seed()), network(environment, identity, loop) {}

  ProcessLoop loop;
  testing::SeededRandom random;
  ObservedNetwork network;
};

}  // namespace twinfer::simulation
