// One loopback connection. The CPU time covers both ends: encryption, the kernel, decryption, allocation and wiping.
#include <benchmark/benchmark.h>

#include "transport/testing/tls_fixture.h"

namespace twinfer::transport {
namespace {

void benchmark_transfer(benchmark::State& state) {
  constexpr size_t kIterationBytes = 256 << 20;
  const size_t payload_bytes = state.range(0);
  testing::TlsFixture fixture;
  const auto network = fixture.create_client(fixture.hospital_authority);
  const auto sender = *fixture.connect_and_wait(*network, fixture.get_endpoint());
  fixture.run_until([&] { return !fixture.accepted.empty(); });
  const auto payload = std::make_shared<const Buffer>(Buffer::create_zeroed(payload_bytes));
  size_t unsent_count = 0;
  size_t unreceived_count = 0;
  const auto fill_queue = [&] {
    for (; unsent_count > 0 && sender->get_queued_byte_count() < (2 << 20); --unsent_count) {
      sender->send_serialized("header", payload);
    }
  };
  const auto count_message = [&](Message) {
    if (--unreceived_count == 0) {
      fixture.loop.request_stop();
    }
  };
  const auto abort_benchmark = [](Error) { TWINFER_CHECK(false); };
  sender->start_receiving({}, {nullptr, abort_benchmark, fill_queue});
  fixture.accepted.front()->start_receiving({.max_payload_bytes = payload_bytes}, {count_message, abort_benchmark});
  const std::clock_t start_time = std::clock();
  while (state.KeepRunning()) {
    unsent_count = unreceived_count = kIterationBytes / payload_bytes;
    fill_queue();
    fixture.loop.run_until_stopped();
  }
  const double gigabytes = 1e-9 * state.iterations() * kIterationBytes;
  state.counters["GB"] = {gigabytes, benchmark::Counter::kIsRate};
  state.counters["cpu_s_per_GB"] = static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC / gigabytes;
}
BENCHMARK(benchmark_transfer)->Arg(16 << 10)->Arg(256 << 10)->Arg(4 << 20)->UseRealTime();

}  // namespace
}  // namespace twinfer::transport
