#include "model_store/store.h"

#include <spdlog/spdlog.h>

namespace twinfer::model_store {
namespace {

constexpr Duration kLoadRetryDelay = std::chrono::seconds(1);

}  // namespace

ModelStore::ModelStore(EventLoop& loop, Executor& executor, std::shared_ptr<ModelDisk> disk,
                       const identity::SignatureVerifier& verifier, Party party, ModelCatalog& catalog,
                       ModelStoreLimits limits)
    : loop_(loop),
      party_(party),
      catalog_(catalog),
      limits_(std::move(limits)),
      queue_(loop, executor, std::move(disk), limits_.max_queued_operation_count),
      shares_(loop, queue_, party, catalog, limits_),
      records_(loop, queue_, verifier, catalog, shares_, limits_),
      registers_(queue_, verifier, catalog, records_, limits_.max_record_count) {
  load_contents();
}

void ModelStore::load_contents() {
  queue_.run_on_disk(
      [party = party_, limits = limits_](ModelDisk& disk) { return read_store_contents(disk, party, limits); },
      [this](Result<StoreContents> contents) {
        if (!contents.is_ok()) {
          spdlog::error("cannot load the model store: {}", contents.get_error().message);
          loop_.post_after(kLoadRetryDelay, lifetime_.bind_callback([this] { load_contents(); }));
          return;
        }
        for (const LoadedShare& share : contents->shares) {
          shares_.add_loaded_share(share);
          if (share.is_provisional) {
            shares_.request_recheck(share.model->version->id);
          }
        }
        records_.add_loaded_records(contents->records, std::move(contents->names));
        registers_.add_loaded_states(std::move(contents->registers));
        queue_.start_operations();
        catalog_.mark_loaded();
        shares_.plan_next_version();
      });
}

wire::ModelInventory ModelStore::get_inventory(const std::optional<std::string>& vendor_organisation) const {
  wire::ModelInventory inventory;
  shares_.list_versions(inventory, vendor_organisation);
  records_.list_records(inventory, vendor_organisation);
  if (vendor_organisation) {
    registers_.list_ballot_numbers(inventory, *vendor_organisation);
  } else {
    registers_.list_states(inventory);
  }
  extend_inventory_(inventory, vendor_organisation.has_value());
  return inventory;
}

void ModelStore::request_inventory(Callback<void(Result<wire::ModelInventory>)> on_done,
                                   const std::optional<std::string>& vendor_organisation) {
  queue_.enqueue_operation(std::move(on_done), [this, vendor_organisation](auto& on_done) {
    on_done(get_inventory(vendor_organisation));
    return Status();
  });
}

}  // namespace twinfer::model_store
