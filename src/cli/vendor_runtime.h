// Blocking calls to a client::Publisher, for the vendor's commands. Progress and unreachable servers go to stderr.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <memory>

#include "base/system_event_loop.h"
#include "client/publisher.h"
#include "model/publication.h"
#include "transport/tls_network.h"

namespace twinfer::cli {

struct VendorOptions {
  std::filesystem::path cluster_path;
  identity::CredentialFiles credentials;
  bool prints_json = false;
};

// Adds --cluster, --certificate, --private-key and --json.
void add_vendor_options(CLI::App& command, VendorOptions& options);

class VendorRuntime {
 public:
  static Result<std::unique_ptr<VendorRuntime>> create(const VendorOptions& options);

  const config::ClusterConfig& get_cluster() const { return cluster_; }
  Result<client::ServerReport> publish_version(const std::array<model::ModelShare, 2>& shares);
  Result<client::ModelListing> list_models();
  Status check_owner(const client::ModelListing& listing, const std::string& model_name) const {
    return publisher_->check_owner(listing, model_name);
  }
  // Fills in the name and the sequence of `change`.
  Result<client::ServerReport> change_version(const client::ModelListing& listing, model::LifecycleRecord change,
                                              bool requires_bundles = true);
  Result<client::ServerReport> renew_records(const client::ModelListing& listing, bool includes_revoked);
  model::PublicationTarget describe_target(const client::ModelListing& listing) const;

 private:
  VendorRuntime(config::ClusterConfig cluster, identity::Credentials credentials);

  template <typename T, typename Start>
  Result<T> wait_for_result(Start start);
  void schedule_progress_report();

  const config::ClusterConfig cluster_;
  const identity::Credentials credentials_;
  SystemEventLoop loop_;
  transport::IoThreads io_threads_;
  std::unique_ptr<transport::Network> network_;
  std::unique_ptr<client::Publisher> publisher_;
  Lifetime progress_timer_;
};

}  // namespace twinfer::cli
