// What `infer` and `load` have in common: the event loop, the TLS clients and the description of a response.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <memory>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/system_event_loop.h"
#include "client/client.h"
#include "config/cluster_config.h"
#include "transport/tls_network.h"

namespace twinfer::cli {

class HospitalRuntime final : public config::ClusterOwner {
 public:
  HospitalRuntime(config::ClusterConfig cluster, size_t io_thread_count)
      : cluster_(std::move(cluster)), io_threads_(io_thread_count) {}

  const config::ClusterConfig& get_cluster() const override { return cluster_; }
  Status apply_pair_update(const std::string& signed_update) override;
  SystemEventLoop& get_loop() { return loop_; }

  // Applies the pair update that an earlier run stored in `<cluster_path>.pairs`, and stores later ones there.
  void keep_pair_updates(const std::filesystem::path& cluster_path);
  // The client lives until remove_clients(), or as long as the runtime.
  Result<client::Client*> add_client(const identity::CredentialFiles& credential_files,
                                     const client::ClientOptions& options);
  // Closes all connections. The loop may run on.
  void remove_clients() { hospitals_.clear(); }
  // Gives every client the file's pairs and trust store, and rereads its credentials. A bad file changes nothing.
  Status reload_cluster(const std::filesystem::path& cluster_path);

 private:
  struct Hospital {
    identity::CredentialFiles credential_files;
    identity::Credentials credentials;
    std::unique_ptr<transport::TlsNetwork> network;
    std::unique_ptr<client::Client> client;
  };

  Status set_cluster(config::ClusterConfig cluster);

  config::ClusterConfig cluster_;
  std::filesystem::path pair_update_path_;
  SystemEventLoop loop_;
  transport::IoThreads io_threads_;
  std::vector<Hospital> hospitals_;
};

struct HospitalOptions {
  std::filesystem::path cluster_path;
  identity::CredentialFiles credentials;
  double deadline_s = 0;
  bool prints_json = false;
};

// Adds --cluster, --certificate, --private-key, --deadline-s and --json. `options` holds the defaults.
void add_hospital_options(CLI::App& command, HospitalOptions& options);

// The credentials on the command line, or else those in the cluster file. At least one.
Result<std::vector<identity::CredentialFiles>> select_credentials(const HospitalOptions& options,
                                                                  const config::ClusterConfig& cluster);

// The keys of describe_success() or describe_failure(), and `request_id`, `model_version` and `latency_s`.
nlohmann::ordered_json describe_response(const std::string& scan, const model::Manifest& manifest,
                                         const client::Response& response, Duration latency);

}  // namespace twinfer::cli
