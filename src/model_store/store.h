// One server's durable model state: shares, lifecycle records and registers.
#pragma once

#include "model_store/record_store.h"
#include "model_store/register_store.h"
#include "model_store/share_store.h"

namespace twinfer::model_store {

// Used on the server's event loop. The operations of all three stores run one at a time, in the order of the calls.
// Each calls `on_done` once, never inside the call, unless the store is destroyed first.
class ModelStore {
 public:
  // Starts to load `disk` into `catalog`. Tasks on `executor` block on the disk, so it should not be the pool that
  // evaluates scans. The references must outlive the store.
  ModelStore(EventLoop& loop, Executor& executor, std::shared_ptr<ModelDisk> disk,
             const identity::SignatureVerifier& verifier, Party party, ModelCatalog& catalog,
             ModelStoreLimits limits = {});

  ShareStore& get_shares() { return shares_; }
  RecordStore& get_records() { return records_; }
  RegisterStore& get_registers() { return registers_; }
  bool is_loaded() const { return catalog_.is_loaded(); }
  void set_catching_up(bool is_catching_up) { catalog_.set_catching_up(is_catching_up); }
  void set_inventory_extension(std::function<void(wire::ModelInventory&, bool is_for_vendor)> extend_inventory) {
    extend_inventory_ = std::move(extend_inventory);
  }

  // The current state, and the state after all earlier operations.
  // For a vendor, they omit the restrictions of other organisations.
  wire::ModelInventory get_inventory(const std::optional<std::string>& vendor_organisation = {}) const;
  void request_inventory(Callback<void(Result<wire::ModelInventory>)> on_done,
                         const std::optional<std::string>& vendor_organisation = {});

 private:
  void load_contents();

  EventLoop& loop_;
  Party party_;
  ModelCatalog& catalog_;
  ModelStoreLimits limits_;
  DiskQueue queue_;
  ShareStore shares_;
  RecordStore records_;
  RegisterStore registers_;
  std::function<void(wire::ModelInventory&, bool)> extend_inventory_ = [](wire::ModelInventory&, bool) {};
  Lifetime lifetime_;
};

}  // namespace twinfer::model_store
