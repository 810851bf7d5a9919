#include "supply/supplied_model.h"

namespace twinfer::supply {

Result<std::shared_ptr<const SuppliedModel>> create_supplied_model(
    std::shared_ptr<const model_store::ServedModel> served, const pipeline::Options& options,
    const GenerationParameters& parameters, size_t worker_count) {
  SuppliedModel model{.served = std::move(served)};
  const protocol::Plan& plan = *model.served->plan;
  model.tiled = pipeline::create_tiled_model(plan, model.served->party_model, options);
  if (plan.mode == protocol::Mode::kDealer) {
    model.cost.bundle_transfer_bytes = plan.cost.dealer_bytes;
  } else {
    TWINFER_ASSIGN_OR_RETURN(model.generation, create_generation_plan(plan, parameters, options, worker_count,
                                                                      model.served->max_schedule_bytes));
    model.cost = model.generation->cost;
  }
  return std::make_shared<const SuppliedModel>(std::move(model));
}

}  // namespace twinfer::supply
