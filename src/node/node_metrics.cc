#include "node/node_metrics.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

#include "base/buffer_cache.h"
#include "base/worker_pool.h"

namespace twinfer::node {
namespace {

auto& add_gauges(prometheus::Registry& registry, const std::string& name, const std::string& help) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry);
}

auto& add_counters(prometheus::Registry& registry, const std::string& name, const std::string& help) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry);
}

prometheus::Counter& add_reload_counter(prometheus::Registry& registry, const std::string& outcome) {
  return add_counters(registry, "twinfer_reloads_total", "Reloads of the configuration").Add({{"outcome", outcome}});
}

double read_resident_bytes() {
  double total_page_count = 0;
  double resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * static_cast<double>(sysconf(_SC_PAGESIZE));
}

}  // namespace

NodeMetrics::NodeMetrics(prometheus::Registry& registry)
    : registry_(registry),
      ready_(add_gauges(registry, "twinfer_ready", "1 while the node can serve").Add({})),
      last_reload_refused_(add_gauges(registry, "twinfer_last_reload_refused", "1 if the last reload failed").Add({})),
      resident_memory_bytes_(add_gauges(registry, "process_resident_memory_bytes", "Resident memory").Add({})),
      allocated_buffer_bytes_(add_gauges(registry, "twinfer_allocated_buffer_bytes", "Large buffers in use").Add({})),
      cached_buffer_bytes_(add_gauges(registry, "twinfer_cached_buffer_bytes", "Freed buffers kept for reuse").Add({})),
      cpu_seconds_(add_counters(registry, "process_cpu_seconds_total", "User and system CPU time").Add({})),
      applied_reloads_(add_reload_counter(registry, "applied")),
      refused_reloads_(add_reload_counter(registry, "refused")) {
  add_gauges(registry, "twinfer_available_cores", "Cores that the process may use")
      .Add({})
      .Set(static_cast<double>(get_available_core_count()));
  add_gauges(registry, "process_start_time_seconds", "Unix time of the start").Add({}).SetToCurrentTime();
}

void NodeMetrics::add_configuration_gauge(const std::string& name, const std::string& help,
                                          const prometheus::Labels& labels, double value) {
  GaugeFamily& family = add_gauges(registry_, name, help);
  configuration_gauges_.emplace_back(&family, &family.Add(labels)).second->Set(value);
}

void NodeMetrics::set_configuration(const config::NodeConfig& config, const wire::NodeStatus& status) {
  for (const auto& [family, gauge] : std::exchange(configuration_gauges_, {})) {
    family->Remove(gauge);
  }
  const config::ClusterConfig& cluster = config.cluster;
  add_configuration_gauge("twinfer_node_info", "Always 1",
                          {{"node", config.identity.name},
                           {"role", std::string(identity::get_role_name(config.identity.role))},
                           {"software_version", status.software_version()},
                           {"cluster_file_digest", cluster.digest}},
                          1);
  const auto location = cluster.find_server(config.identity.name);
  const config::DealerEntry* dealer = cluster.find_dealer(config.identity.name);
  const bool is_draining = location ? cluster.pairs[location->pair_index].is_draining : dealer && dealer->is_draining;
  add_configuration_gauge("twinfer_draining", "1 while the cluster file drains the node", {}, is_draining ? 1 : 0);
  add_configuration_gauge("twinfer_memory_limit_bytes", "The key memory_limit_mib", {},
                          static_cast<double>(config.memory_limit_bytes));
  add_configuration_gauge("twinfer_certificate_expiry_timestamp_seconds", "When the node's certificate expires", {},
                          static_cast<double>(status.certificate_expiry_unix_time_s()));
  for (const auto& [organisation, expiry_time] : cluster.trust_store.get_authority_expiry_times()) {
    add_configuration_gauge("twinfer_authority_expiry_timestamp_seconds", "When an organisation's last CA expires",
                            {{"organisation", organisation}},
                            static_cast<double>(expiry_time.time_since_epoch().count()));
  }
}

void NodeMetrics::count_reload(bool is_applied) {
  (is_applied ? applied_reloads_ : refused_reloads_).Increment();
  last_reload_refused_.Set(is_applied ? 0 : 1);
}

void NodeMetrics::update_metrics(const wire::NodeStatus& status) {
  ready_.Set(status.is_ready() ? 1 : 0);
  resident_memory_bytes_.Set(read_resident_bytes());
  const BufferCache::Usage buffer_usage = get_buffer_cache().get_usage();
  allocated_buffer_bytes_.Set(static_cast<double>(buffer_usage.allocated_bytes));
  cached_buffer_bytes_.Set(static_cast<double>(buffer_usage.cached_bytes));
  cpu_seconds_.Increment(static_cast<double>(std::clock()) / CLOCKS_PER_SEC - cpu_seconds_.Value());
}

}  // namespace twinfer::node
