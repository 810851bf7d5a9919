// The start and the end of each kind of fault.
#include "simulation/simulation.h"

namespace twinfer::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t kOverloadRequestCount = 30;

// Leaves a margin below the session timeout for the heartbeat interval and the link's delay.
bool may_end_session(const Fault& fault, const Scenario& scenario) {
  switch (fault.kind) {
    case FaultKind::kServerCrash:
    case FaultKind::kPairCrash:
    case FaultKind::kConnectionReset:
      return true;
    case FaultKind::kServerDrain:
      return scenario.faults.size() > 1;
    case FaultKind::kServerPause:
    case FaultKind::kDiskFull:
    case FaultKind::kSyncFailure:
    case FaultKind::kDiskStall:
    case FaultKind::kWorkerStall:
    case FaultKind::kOneWayPartition:
    case FaultKind::kServerIsolation:
      return scenario.faults.size() > 1 || fault.duration > scenario.server.session_timeout - 500ms;
    default:
      return false;
  }
}

}  // namespace

void Simulation::start_fault(const Fault& fault) {
  if (may_end_session(fault, scenario_)) {
    for (const size_t index : {fault.server_index, fault.server_index ^ 1}) {
      environment_.checker.get_server(cluster_.get_servers()[index].get_name()).may_fail_attempts = true;
    }
  }
  ++active_fault_count_;
  set_fault_active(fault, true);
  environment_.loop.post_after(fault.duration, [this, fault] {
    set_fault_active(fault, false);
    --active_fault_count_;
  });
}

void Simulation::set_fault_active(const Fault& fault, bool is_active) {
  if (fault.kind >= FaultKind::kClientPause) {
    set_client_fault_active(fault, is_active);
  } else if (fault.kind >= FaultKind::kDealerCrash) {
    set_dealer_fault_active(fault, is_active);
  } else {
    set_server_fault_active(fault, is_active);
  }
}

void Simulation::set_server_running(size_t index, bool is_running, DiskLoss disk_loss) {
  if (is_running) {
    cluster_.start_server(index);
  } else {
    if (disk_loss == DiskLoss::kOldDisk || disk_loss == DiskLoss::kEmptyDisk) {
      replaced_disks_[index % 2].insert(index);
    }
    cluster_.kill_server(index, disk_loss);
  }
}

// The drain counts as a fault until the process has been replaced.
void Simulation::drain_server(size_t index) {
  ServerProcess& process = *cluster_.get_servers()[index].process;
  if (process.drain_token != nullptr) {
    return;
  }
  ++active_fault_count_;
  process.drain_token = std::shared_ptr<size_t>(&active_fault_count_, [](size_t* count) { --*count; });
  process.server->start_draining([this, index, token = std::weak_ptr(process.drain_token)] {
    environment_.loop.post([this, index, token] {
      if (!token.expired()) {
        cluster_.kill_server(index, DiskLoss::kNone);
        cluster_.start_server(index);
      }
    });
  });
}

void Simulation::set_server_fault_active(const Fault& fault, bool is_active) {
  ServerNode& node = cluster_.get_servers()[fault.server_index];
  const std::string& partner_name = cluster_.get_servers()[fault.server_index ^ 1].get_name();
  ServerProcess* process = node.process.get();
  const FaultKind kind = fault.kind;
  if (kind == FaultKind::kServerCrash || kind == FaultKind::kPairCrash) {
    set_server_running(fault.server_index, !is_active, fault.disk_loss);
    if (kind == FaultKind::kPairCrash) {
      set_server_running(fault.server_index ^ 1, !is_active, static_cast<DiskLoss>(fault.other_index % 4));
    }
  } else if (kind == FaultKind::kDiskFull) {
    node.ledger->contents.set_failing(is_active);
    node.model_disk->is_full = is_active;
  } else if (kind == FaultKind::kSyncFailure) {
    node.ledger->has_failing_syncs = is_active;
  } else if (kind == FaultKind::kOneWayPartition) {
    if (fault.stalls_connections && is_active) {
      environment_.internet.stall_connections(node.get_name(), partner_name);
    }
    environment_.internet.set_partitioned(node.get_name(), partner_name, is_active);
  } else if (kind == FaultKind::kServerIsolation) {
    environment_.internet.set_isolated(node.get_name(), is_active);
  } else if (kind == FaultKind::kConnectionReset) {
    environment_.internet.reset_connections(node.get_name(), partner_name);
  } else if (process == nullptr) {
    return;
  } else if (kind == FaultKind::kServerPause) {
    process->loop.set_paused(is_active);
  } else if (kind == FaultKind::kDiskStall) {
    process->ledger_executor.set_stalled(is_active);
    process->model_executor.set_stalled(is_active);
  } else if (kind == FaultKind::kWorkerStall) {
    process->workers.set_stalled(is_active);
  } else if (is_active) {
    drain_server(fault.server_index);
  }
}

void Simulation::set_dealer_fault_active(const Fault& fault, bool is_active) {
  for (size_t index = 0; index < scenario_.dealer_count; ++index) {
    if (index != fault.other_index % scenario_.dealer_count && fault.kind != FaultKind::kSupplyOutage) {
      continue;
    }
    if (fault.kind == FaultKind::kDealerPartition) {
      environment_.internet.set_partitioned(cluster_.get_config().dealers[index].endpoint.address.host,
                                            cluster_.get_servers()[fault.server_index].get_name(), is_active);
    } else if (fault.kind == FaultKind::kDealerPause) {
      if (DealerProcess* process = cluster_.find_dealer(index)) {
        process->loop.set_paused(is_active);
      }
    } else if (is_active) {
      cluster_.kill_dealer(index);
    } else {
      cluster_.start_dealer(index);
    }
  }
}

void Simulation::set_client_fault_active(const Fault& fault, bool is_active) {
  const size_t hospital_index = fault.other_index % scenario_.hospital_count;
  if (fault.kind == FaultKind::kClientPause) {
    hospitals_[hospital_index].get_loop().set_paused(is_active);
  } else if (fault.kind == FaultKind::kClientPartition) {
    environment_.internet.set_partitioned(cluster_.get_servers()[fault.server_index].get_name(),
                                          fmt::format("hospital{}", hospital_index), is_active);
  } else if (fault.kind == FaultKind::kOverload && is_active) {
    for (size_t index = 0; index < kOverloadRequestCount; ++index) {
      schedule_request(environment_.generator.draw_duration(fault.duration / 8), hospital_index);
    }
  } else if (is_active) {
    malformed_clients_.emplace_back(environment_, fmt::format("malformed{}", malformed_clients_.size()),
                                    cluster_.get_config().pairs[fault.server_index / 2],
                                    vendor_.get_latest_version().get_description(), fault.duration);
  }
}

}  // namespace twinfer::simulation
