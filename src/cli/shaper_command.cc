#include <unistd.h>

#include "cli/command.h"
#include "local_cluster/link_shaper.h"

namespace twinfer::cli {
namespace {

struct ShaperOptions {
  std::vector<std::pair<uint16_t, uint16_t>> routes;
  double round_trip_ms = 0;
  double jitter_ms = 0;
  double bandwidth_mbit_s = 0;
};

Status run_shaper(const ShaperOptions& options) {
  std::vector<local_cluster::ShapedRoute> routes;
  routes.reserve(options.routes.size());
  for (const auto& [listen_port, target_port] : options.routes) {
    routes.push_back({listen_port, target_port});
  }
  const local_cluster::LinkShape shape{from_seconds(options.round_trip_ms / 1000),
                                       from_seconds(options.jitter_ms / 1000), options.bandwidth_mbit_s};
  TWINFER_ASSIGN_OR_RETURN(const auto shaper, local_cluster::LinkShaper::start_forwarding(routes, shape));
  while (true) {
    pause();  // A signal ends the process.
  }
}

}  // namespace

void add_shaper_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("shaper", "Emulate a wide-area link between loopback ports");
  command.footer("Example:\n  twinfer shaper --route 7001:7000 --round-trip-ms 30 --bandwidth-mbit-s 1000");
  const auto options = std::make_shared<ShaperOptions>();
  command.add_option("--route", options->routes, "LISTEN_PORT:TARGET_PORT; all routes share the rate")
      ->delimiter(':')
      ->required();
  command.add_option("--round-trip-ms", options->round_trip_ms, "Added round trip")->check(CLI::NonNegativeNumber);
  command.add_option("--jitter-ms", options->jitter_ms, "Largest random extra per round trip")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--bandwidth-mbit-s", options->bandwidth_mbit_s, "Rate each way; 0 for no limit")
      ->check(CLI::NonNegativeNumber);
  set_action(command, [options] { return run_shaper(*options); });
}

}  // namespace twinfer::cli
