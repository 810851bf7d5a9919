// The Prometheus metrics of every node. See docs/reference/monitoring.md.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>

#include <vector>

#include "config/node_config.h"
#include "node_status.pb.h"

namespace twinfer::node {

class NodeMetrics {
 public:
  explicit NodeMetrics(prometheus::Registry& registry);

  // At the start, and after each applied reload.
  void set_configuration(const config::NodeConfig& config, const wire::NodeStatus& status);
  void count_reload(bool is_applied);
  void update_metrics(const wire::NodeStatus& status);

 private:
  using GaugeFamily = prometheus::Family<prometheus::Gauge>;

  void add_configuration_gauge(const std::string& name, const std::string& help, const prometheus::Labels& labels,
                               double value);

  prometheus::Registry& registry_;
  prometheus::Gauge& ready_;
  prometheus::Gauge& last_reload_refused_;
  prometheus::Gauge& resident_memory_bytes_;
  prometheus::Gauge& allocated_buffer_bytes_;
  prometheus::Gauge& cached_buffer_bytes_;
  prometheus::Counter& cpu_seconds_;
  prometheus::Counter& applied_reloads_;
  prometheus::Counter& refused_reloads_;
  // A reload replaces these, since their labels can change.
  std::vector<std::pair<GaugeFamily*, prometheus::Gauge*>> configuration_gauges_;
};

}  // namespace twinfer::node
