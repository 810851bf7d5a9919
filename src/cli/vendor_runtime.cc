#include "cli/vendor_runtime.h"

#include "base/worker_pool.h"
#include "cli/client_credentials.h"
#include "config/cluster_scope.h"

namespace twinfer::cli {
namespace {

constexpr size_t kMaxVendorIoThreadCount = 4;
// A command takes its position in the order of changes before it reads any file.
const TimePoint kProcessStartTime = std::chrono::steady_clock::now();

void print_warnings(const client::ServerReport& report) {
  for (const Error& failure : report.failures) {
    fmt::print(stderr, "warning: {}\n", failure.message);
  }
  if (const auto& shortage = report.placement_shortage) {
    fmt::print(stderr,
               "warning: the active models need {} MiB, and {} usable pairs have {} MiB for them; these models do not "
               "fit, so their scans can be late: {}; add pairs, raise memory_limit_mib or retire a model\n",
               shortage->needed_bytes() >> 20, shortage->pair_count(), shortage->capacity_bytes() >> 20,
               fmt::join(shortage->model_names(), ", "));
  }
}

}  // namespace

void add_vendor_options(CLI::App& command, VendorOptions& options) {
  command.add_option("--cluster", options.cluster_path, "The cluster file")->required();
  add_credential_options(command, options.credentials, identity::Role::kVendor);
  command.add_flag("--json", options.prints_json, "Print the result as JSON");
}

VendorRuntime::VendorRuntime(config::ClusterConfig cluster, identity::Credentials credentials)
    : cluster_(std::move(cluster)),
      credentials_(std::move(credentials)),
      io_threads_(std::min(kMaxVendorIoThreadCount, get_available_core_count())) {}

Result<std::unique_ptr<VendorRuntime>> VendorRuntime::create(const VendorOptions& options) {
  TWINFER_ASSIGN_OR_RETURN(auto cluster, config::load_cluster_config(options.cluster_path));
  const auto files = options.credentials.certificate.empty() ? cluster.vendor_credentials : options.credentials;
  TWINFER_ASSIGN_OR_RETURN(auto credentials,
                           load_client_credentials(options.cluster_path, cluster, files, identity::Role::kVendor));
  std::unique_ptr<VendorRuntime> runtime(new VendorRuntime(std::move(cluster), std::move(credentials)));
  const identity::TrustStore& trust_store = runtime->cluster_.trust_store;
  TWINFER_ASSIGN_OR_RETURN(runtime->network_, transport::create_tls_network(runtime->loop_, runtime->io_threads_,
                                                                            runtime->credentials_, trust_store));
  TWINFER_ASSIGN_OR_RETURN(const auto vendor, trust_store.authenticate_chain(runtime->credentials_.get_chain()));
  runtime->publisher_ = std::make_unique<client::Publisher>(runtime->loop_, *runtime->network_, runtime->cluster_.pairs,
                                                            vendor.organisation, runtime->credentials_, trust_store,
                                                            config::create_cluster_scope(runtime->cluster_));
  return runtime;
}

template <typename T, typename Start>
Result<T> VendorRuntime::wait_for_result(Start start) {
  Result<T> result = T{};
  start([&](Result<T> value) {
    result = std::move(value);
    loop_.request_stop();
  });
  loop_.run_until_stopped();
  progress_timer_.cancel_callbacks();
  if (result.is_ok()) {
    if constexpr (std::is_same_v<T, client::ModelListing>) {
      print_warnings(result->report);
    } else {
      print_warnings(*result);
    }
  }
  return result;
}

void VendorRuntime::schedule_progress_report() {
  loop_.post_after(std::chrono::seconds(1), progress_timer_.bind_callback([this] {
    fmt::print(stderr, "uploaded {:.0f}%\n", 100 * publisher_->get_upload_progress());
    schedule_progress_report();
  }));
}

Result<client::ServerReport> VendorRuntime::publish_version(const std::array<model::ModelShare, 2>& shares) {
  schedule_progress_report();
  return wait_for_result<client::ServerReport>([&](auto on_done) { publisher_->publish_version(shares, on_done); });
}

Result<client::ModelListing> VendorRuntime::list_models() {
  return wait_for_result<client::ModelListing>(
      [&](auto on_done) { publisher_->list_models(on_done, kProcessStartTime); });
}

Result<client::ServerReport> VendorRuntime::change_version(const client::ModelListing& listing,
                                                           model::LifecycleRecord change, bool requires_bundles) {
  change.sequence = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  return wait_for_result<client::ServerReport>(
      [&](auto on_done) { publisher_->change_version(listing, change, on_done, requires_bundles); });
}

Result<client::ServerReport> VendorRuntime::renew_records(const client::ModelListing& listing, bool includes_revoked) {
  return wait_for_result<client::ServerReport>(
      [&](auto on_done) { publisher_->renew_records(listing, includes_revoked, on_done); });
}

model::PublicationTarget VendorRuntime::describe_target(const client::ModelListing& listing) const {
  model::PublicationTarget target{.requires_validation = !config::is_local_cluster(cluster_),
                                  .endorsed_keys = listing.endorsed_keys};
  for (const config::PairEntry& pair : cluster_.pairs) {
    for (const size_t party_index : {0, 1}) {
      target.operator_keys[party_index].push_back(
          cluster_.trust_store.list_authority_keys(pair.servers[party_index].identity.organisation));
    }
  }
  for (const auto& [version_id, status] : listing.versions) {
    if (std::ranges::min(status.server_counts) > 0) {
      target.stored_version_ids.insert(version_id);
    }
    if (std::ranges::max(status.server_counts) > 0 && !status.is_retired) {
      target.served_version_ids.insert(version_id);
    }
  }
  return target;
}

}  // namespace twinfer::cli
