#include "supply/two_party_source/triple_plan.h"

namespace twinfer::supply {
namespace {

// `stage_names` is indexed by lattice::TaskKind.
pipeline::JobDescription describe_schedule(const lattice::Schedule& schedule, std::vector<std::string> stage_names) {
  pipeline::JobDescription description{std::move(stage_names)};
  for (uint32_t index = 0; index < schedule.tasks.size(); ++index) {
    description.add_task(describe_lattice_task(schedule, index, 0));
  }
  return description;
}

}  // namespace

Result<std::shared_ptr<const TriplePlan>> TriplePlan::create(const protocol::Plan& plan,
                                                             const lattice::Parameters& parameters,
                                                             size_t max_schedule_bytes) {
  const protocol::PairBundleLayout& layout = *plan.pair_bundle;
  std::vector<lattice::Layer> layers;
  layers.reserve(layout.products.size());
  for (const protocol::ProductRecord& product : layout.products) {
    const model::Node& node = plan.program.nodes[plan.weight_layers[layers.size()].node_index];
    layers.push_back({product.shape, product.ring_bits, product.sum_layer,
                      std::get<model::Convolution>(node.operation).squared_norm_bits});
  }
  std::vector<lattice::OpeningShape> openings;
  for (const protocol::OpeningRecord& opening : layout.openings) {
    openings.push_back({opening.shape, opening.ring_bits});
    for (const protocol::OpeningUse& use : opening.uses) {
      openings.back().uses.push_back({use.weight_layer, use.first_input_channel});
    }
  }
  auto scheme = lattice::create_triple_scheme(parameters, std::move(layers), openings, max_schedule_bytes);
  auto matrices = MatrixPlan::create(layout, parameters, max_schedule_bytes);
  if (!scheme.is_ok() || !matrices.is_ok()) {
    return add_context(scheme.is_ok() ? matrices.get_error() : scheme.get_error(),
                       "a pair cannot generate this model's triples without a dealer");
  }
  return std::make_shared<const TriplePlan>(*std::move(scheme), *std::move(matrices));
}

TriplePlan::TriplePlan(std::shared_ptr<const lattice::TripleScheme> scheme, MatrixPlan matrices)
    : scheme_(std::move(scheme)),
      matrices_(std::move(matrices)),
      digest_description_(describe_schedule(scheme_->mask_schedule, {"write digests", "read digests"})),
      triple_description_(
          describe_schedule(scheme_->bundle_schedule, {"write fractions", "read fractions", "multiply fractions"})) {
  matrices_.append_tasks(triple_description_);
}

}  // namespace twinfer::supply
