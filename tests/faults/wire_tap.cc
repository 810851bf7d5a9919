// A TLS-terminating relay that records a local cluster's messages. It holds every key of that cluster, and presents
// to each side the certificate of the other. It forwards only to loopback ports.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <list>

#include "base/system_event_loop.h"
#include "config/cluster_config.h"
#include "dealer.pb.h"
#include "model/digest.h"
#include "pipeline/frame.h"
#include "pipeline/testing/frame_edit.h"
#include "transport/tls_network.h"
#include "wire_recorder.h"

namespace twinfer::faults {
namespace {

using transport::Connection;

constexpr size_t kMaxQueuedBytes = 128 << 10;
const transport::MessageLimits kMessageLimits = {.max_header_bytes = 1 << 20, .max_payload_bytes = 64 << 20};
constexpr Duration kFlushInterval = std::chrono::milliseconds(100);

struct TapOptions {
  std::filesystem::path directory;
  std::string log_prefix;
  std::vector<std::pair<std::string, uint16_t>> routes;
  size_t replaced_bundle_index = 0;
  bool flips_masked_weight_bit = false;
  bool flips_scan_bits = false;
};

// Plants a memory error: the receiver's F differs from the sender's in the lowest bit of the first weight.
void flip_masked_weight_bit(transport::Message& message) {
  const auto frame = parse_frame(message);
  if (frame.is_ok() && frame->kind == pipeline::FrameKind::kMessage &&
      std::holds_alternative<WeightMaskId>(frame->flow) && frame->gate_index == 0 && frame->tile_index == 0 &&
      frame->fragment_index == 0) {
    pipeline::testing::edit_frame_payload(message.header, message.payload, [&] { message.payload[0] ^= 1; });
  }
}

// Plants a fault that no server can detect: the lowest bit of each scan's first exchange is flipped. It must be
// applied in both directions: only role 1 adds an opened value to its share, and the roles differ between bundles.
void flip_scan_bit(transport::Message& message) {
  const auto frame = parse_frame(message);
  if (frame.is_ok() && frame->kind == pipeline::FrameKind::kMessage && !message.payload.empty() &&
      std::holds_alternative<pipeline::ScanId>(frame->flow) && frame->gate_index == 0 && frame->flight_index == 0 &&
      frame->tile_index == 0 && frame->fragment_index == 0) {
    pipeline::testing::edit_frame_payload(message.header, message.payload, [&] { message.payload[0] ^= 1; });
  }
}

// Plants a reuse: one later bundle of a dealer connection gets the seed and corrections of the first, under its own id.
class BundleReplayer {
 public:
  void rewrite_response(size_t replaced_bundle_index, transport::Message& message) {
    wire::DealerResponse response = *message.parse_header<wire::DealerResponse>();
    if (response.has_seed()) {
      bundle_indices_.emplace(response.bundle_id(), bundle_indices_.size());
    } else if (!response.has_chunk_index()) {
      return;
    }
    const size_t bundle_index = bundle_indices_.at(response.bundle_id());
    if (bundle_index == 0 && response.has_seed()) {
      seed_ = response.seed();
    } else if (bundle_index == 0) {
      chunks_.emplace_back(message.payload.data(), message.payload.data() + message.payload.size());
      chunk_checksums_.push_back(response.chunk_checksum());
    } else if (bundle_index == replaced_bundle_index && response.has_seed()) {
      *response.mutable_seed() = seed_;
      message.header = response.SerializeAsString();
    } else if (bundle_index == replaced_bundle_index) {
      std::ranges::copy(chunks_.at(response.chunk_index()), message.payload.data());
      response.set_chunk_checksum(chunk_checksums_.at(response.chunk_index()));
      message.header = response.SerializeAsString();
    }
  }

 private:
  std::map<std::string, size_t> bundle_indices_;
  wire::BundleSeed seed_;
  std::vector<std::vector<uint8_t>> chunks_;
  std::vector<uint64_t> chunk_checksums_;
};

class WireTap {
 public:
  explicit WireTap(TapOptions options)
      : options_(std::move(options)),
        cluster_(*config::load_cluster_config(options_.directory / "cluster.toml")),
        recorder_(options_.log_prefix) {}

  // Prints the listening port of each route as a JSON array, and runs until a signal ends the process.
  void run_routes() {
    nlohmann::json ports;
    for (const auto& [name, port] : options_.routes) {
      const auto location = cluster_.find_server(name);
      config::Endpoint target = location
                                    ? cluster_.pairs[location->pair_index].servers[get_party_index(location->party)]
                                    : cluster_.find_dealer(name)->endpoint;
      target.address = {"127.0.0.1", port};
      listeners_.push_back(*get_network(name).listen_at(
          {"127.0.0.1", 0}, [this, target](auto connection) { connect_target(std::move(connection), target); }));
      ports.push_back(listeners_.back()->get_address().port);
    }
    std::cout << ports << std::endl;
    flush_periodically();
    loop_.run_until_stopped();
  }

 private:
  struct Relay {
    uint64_t index = 0;
    std::array<std::unique_ptr<Connection>, 2> connections;
    BundleReplayer replayer;
  };
  using RelayIterator = std::list<Relay>::iterator;

  transport::Network& get_network(const std::string& name) {
    std::unique_ptr<transport::Network>& network = networks_[name];
    if (network == nullptr) {
      const std::string prefix = options_.directory / "credentials" / name;
      const auto credentials = identity::Credentials::load_files({prefix + ".crt", prefix + ".key"});
      network = *transport::create_tls_network(loop_, io_threads_, *credentials, cluster_.trust_store);
    }
    return *network;
  }

  void connect_target(std::unique_ptr<Connection> accepted, const config::Endpoint& target) {
    transport::Network& network = get_network(accepted->get_peer().name);
    const auto relay = relays_.insert(relays_.end(), {relay_count_++, {std::move(accepted)}});
    network.connect_to(target, [this, relay](Result<std::unique_ptr<Connection>> connected) {
      if (!connected.is_ok()) {
        relays_.erase(relay);
        return;
      }
      relay->connections[1] = *std::move(connected);
      start_forwarding(relay, *relay->connections[0], *relay->connections[1]);
      start_forwarding(relay, *relay->connections[1], *relay->connections[0]);
    });
  }

  void start_forwarding(RelayIterator relay, Connection& source, Connection& destination) {
    const Direction direction{relay->index, source.get_peer(), destination.get_peer()};
    auto on_message = [this, relay, direction, &source, &destination](transport::Message message) {
      if (options_.replaced_bundle_index > 0 && direction.sender.role == identity::Role::kDealer) {
        relay->replayer.rewrite_response(options_.replaced_bundle_index, message);
      }
      if (options_.flips_masked_weight_bit && &source == relay->connections[0].get()) {
        flip_masked_weight_bit(message);
      }
      if (options_.flips_scan_bits) {
        flip_scan_bit(message);
      }
      recorder_.record_message(direction, message);
      destination.send_serialized(std::move(message.header), std::move(message.payload));
      source.set_receiving_paused(destination.get_queued_byte_count() > kMaxQueuedBytes);
    };
    auto on_closed = [this, relay, direction](const Error& /*error*/) {
      recorder_.record_close(direction);
      relays_.erase(relay);
    };
    auto on_sent = [&source, &destination] {
      destination.set_receiving_paused(source.get_queued_byte_count() > kMaxQueuedBytes);
    };
    source.start_receiving(kMessageLimits, {on_message, on_closed, on_sent});
  }

  void flush_periodically() {
    recorder_.flush_files();
    loop_.post_after(kFlushInterval, [this] { flush_periodically(); });
  }

  TapOptions options_;
  config::ClusterConfig cluster_;
  WireRecorder recorder_;
  SystemEventLoop loop_;
  transport::IoThreads io_threads_{2};
  std::map<std::string, std::unique_ptr<transport::Network>> networks_;
  std::vector<std::unique_ptr<transport::Listener>> listeners_;
  std::list<Relay> relays_;
  uint64_t relay_count_ = 0;
};

}  // namespace
}  // namespace twinfer::faults

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  twinfer::faults::TapOptions options;
  CLI::App app("Record the messages of a local cluster");
  app.add_option("--directory", options.directory, "The directory given to `cluster up`")->required();
  app.add_option("--log-prefix", options.log_prefix, "The path of the log files, without suffix")->required();
  app.add_option("--route", options.routes, "NODE_NAME:TARGET_PORT")->delimiter(':')->required();
  app.add_option("--replace-bundle", options.replaced_bundle_index, "Replace this bundle's contents with the first's");
  app.add_flag("--flip-scan-bits", options.flips_scan_bits,
               "Flip one bit of both servers' first messages of each scan");
  app.add_flag("--flip-masked-weight-bit", options.flips_masked_weight_bit, "Flip one bit of the follower's F");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("wire_tap"));  // The harness reads only one line of stdout.
  twinfer::faults::WireTap(options).run_routes();
}
