#include "supply/two_party_source/two_party_source.h"

#include <list>
#include <map>

#include "lattice/public_polynomials.h"
#include "model/digest.h"
#include "supply/two_party_source/guard_bit_job.h"
#include "supply/two_party_source/ot_stream.h"
#include "supply/two_party_source/triple_jobs.h"

namespace twinfer::supply {
namespace {

using pipeline::JobId;
using pipeline::JobKind;

// The pair acts as its own two dealers, so an order's dealer selects the party that has role 1.
constexpr std::array kDealerNames{"pair, role 1 at the leader", "pair, role 1 at the follower"};
constexpr size_t kMaxOrdersPerRole = 8;
constexpr size_t kWorkersPerFurtherOrder = 3;
// Bundles of this size per worker keep it busy during their flights, so further orders would only take memory.
constexpr size_t kOpenBundleBytesPerWorker = size_t{96} << 20;
// The follower may still run the last jobs of orders that the leader has finished, and triples and preemptible
// orders have limits of their own.
constexpr size_t kMaxOrderCount = 5 * kDealerNames.size() * kMaxOrdersPerRole;

class TwoPartySource final : public BundleSource {
 public:
  explicit TwoPartySource(TwoPartyContext context)
      : context_(std::move(context)),
        memory_bytes_(get_generation_memory_bytes(context_.parameters, context_.options)),
        ot_stream_({.loop = context_.loop,
                    .workers = context_.workers,
                    .random = context_.random,
                    .engine = context_.engine,
                    .parameters = *context_.parameters.ot,
                    .party = context_.party,
                    .session_id = context_.session_id,
                    .max_open_part_count = std::max<size_t>(get_max_orders_per_role(context_.common_worker_count), 2),
                    .on_failure = [this](const Error& error) { context_.on_failure(error); },
                    .on_failed_check = std::move(context_.on_failed_check)}) {}

  Status check_readiness() const override {
    return ot_stream_.is_bootstrapped() ? Status() : make_error(ErrorCode::kUnavailable, "the session is starting");
  }
  size_t get_memory_bytes() const override { return memory_bytes_; }
  std::vector<DealerInfo> get_dealers() const override { return list_dealers(/*is_preemptible=*/false); }
  std::vector<DealerInfo> get_preemptible_dealers() const override { return list_dealers(/*is_preemptible=*/true); }
  std::string explain_shortage() const override { return "the pair generates less than the demand"; }
  bool can_abort_work() const override { return false; }

  void announce_weight_mask(const WeightMask& weight_mask) override {
    const ModelVersionId version_id = weight_mask.model->served->version->id;
    const auto earlier =
        std::ranges::find(masks_, version_id, [](const auto& entry) { return entry.second->version_id; });
    masks_.insert_or_assign(weight_mask.id, weight_mask.model->shares_digests() && earlier != masks_.end()
                                                ? earlier->second
                                                : std::make_shared<Mask>(Mask{version_id, weight_mask.id}));
  }
  Status prepare_weight_mask(const WeightMask& weight_mask, Duration pacing_duration, Task on_prepared) override {
    const auto entry = masks_.find(weight_mask.id);
    if (entry == masks_.end()) {
      return make_error(ErrorCode::kProtocolViolation, "weight mask {} is closed before its record is committed",
                        weight_mask.id.to_hex());
    }
    const std::shared_ptr<Mask> mask = entry->second;
    if (mask->digests != nullptr) {
      on_prepared();
      return {};
    }
    mask->callbacks.push_back(std::move(on_prepared));
    if (mask->first_id != weight_mask.id) {
      return {};
    }
    const auto public_seed = lattice::derive_public_seed(model::view_as_bytes(context_.nonces[0]),
                                                         model::view_as_bytes(context_.nonces[1]), weight_mask.id);
    const auto job = std::make_shared<DigestJob>(weight_mask.model->generation->triples, public_seed, weight_mask.seed,
                                                 context_.random, weight_mask.model->served->party_model);
    run_job({JobKind::kDigests, weight_mask.id.bytes}, get_party_index(context_.party), job,
            context_.loop.get_time() + pacing_duration, /*is_preemptible=*/false, [mask, job] {
              mask->digests = job->get_mask();
              for (Task& callback : std::exchange(mask->callbacks, {})) {
                callback();
              }
            });
    return {};
  }
  void advance_due_time(WeightMaskId mask_id, TimePoint due_time) override {
    if (const auto entry = masks_.find(mask_id); entry != masks_.end()) {
      context_.engine.advance_job_due_time({JobKind::kDigests, entry->second->first_id.bytes}, due_time);
    }
  }
  void release_weight_mask(WeightMaskId mask_id) override {
    if (auto mask = masks_.extract(mask_id)) {
      destroy_on_worker(std::move(mask.mapped()));
    }
  }

  Status request_bundle(const WeightMask& mask, const BundleOrder& order,
                        Callback<void(Result<protocol::BundleHalf>)> on_done) override {
    TWINFER_ASSIGN_OR_RETURN(Order* const added, add_order(mask, order));
    added->on_done = std::move(on_done);
    added->pads = Progress::kRunning;
    added->draft->allocate_pads();
    ot_stream_.request_pads(order, added->plan->pads, added->draft, added->due_time, [this, added] {
      added->pads = Progress::kComplete;
      start_ready_jobs();
    });
    start_ready_jobs();
    return {};
  }
  Status request_triples(const WeightMask& mask, const BundleOrder& order, Task on_done) override {
    if (stored_triples_.contains(order.bundle_id)) {
      return make_error(ErrorCode::kProtocolViolation, "the triples of bundle {} are ordered again",
                        order.bundle_id.to_hex());
    }
    TWINFER_ASSIGN_OR_RETURN(Order* const added, add_order(mask, order));
    added->on_triples = std::move(on_done);
    start_ready_jobs();
    return {};
  }
  Status add_pad_part(BundleId bundle_id, size_t iteration_count) override {
    return ot_stream_.add_pad_part(bundle_id, iteration_count);
  }
  void advance_due_time(const BundleOrder& order, TimePoint due_time) override {
    const auto entry = std::ranges::find(orders_, order.bundle_id, &Order::id);
    if (entry == orders_.end()) {
      return;
    }
    ot_stream_.advance_due_time(order.bundle_id, due_time);
    entry->due_time = std::min(entry->due_time, due_time);
    context_.engine.advance_job_due_time({JobKind::kTriples, order.bundle_id.bytes}, due_time);
  }
  TimePoint get_progress_time(const std::string& /*dealer_name*/) const override { return context_.loop.get_time(); }
  // The jobs continue, because the partner's do, and because the next bundle needs the pad job's bases.
  void cancel_bundle(BundleId bundle_id) override {
    if (const auto order = std::ranges::find(orders_, bundle_id, &Order::id); order != orders_.end()) {
      order->on_done = nullptr;
      order->on_triples = nullptr;
    }
    stored_triples_.erase(bundle_id);
  }

 private:
  enum class Progress { kWaiting, kRunning, kComplete };
  // Of one weight mask, or of several that share their digests.
  struct Mask {
    ModelVersionId version_id;
    WeightMaskId first_id;                        // Names the job, and selects its public polynomials.
    std::shared_ptr<const DigestedMask> digests;  // Null until the job is complete.
    std::vector<Task> callbacks;                  // For the job's end.
  };
  struct Order {
    BundleId id;
    WeightMaskId mask_id;
    std::shared_ptr<const GenerationPlan> plan;
    size_t bundle_bytes = 0;
    std::shared_ptr<const Mask> mask;
    std::shared_ptr<protocol::BundleDraft> draft;
    TimePoint due_time;
    bool is_preemptible = false;
    Callback<void(Result<protocol::BundleHalf>)> on_done;
    Task on_triples;                     // Of an order without pads.
    Progress pads = Progress::kWaiting;  // It stays so in an order of triples.
    Progress triples = Progress::kWaiting;
    Progress guard_bits = Progress::kWaiting;

    bool has_pads() const { return pads != Progress::kWaiting; }
  };
  struct StoredTriples {
    WeightMaskId mask_id;
    std::shared_ptr<protocol::BundleDraft> draft;
  };

  protocol::Role get_role(Party role_1_party) const {
    return role_1_party == context_.party ? protocol::kRole1 : protocol::kRole0;
  }

  std::vector<DealerInfo> list_dealers(bool is_preemptible) const {
    protocol::ByRole<size_t> open_counts{};
    size_t open_bytes = 0;
    for (const Order& order : orders_) {
      if (order.has_pads() && order.is_preemptible == is_preemptible) {
        ++open_counts[order.draft->get_role()];
        open_bytes += order.bundle_bytes;
      }
    }
    const size_t max_count = open_bytes < context_.common_worker_count * kOpenBundleBytesPerWorker
                                 ? get_max_orders_per_role(context_.common_worker_count)
                                 : 1;
    std::vector<DealerInfo> dealers;
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      dealers.push_back({kDealerNames[get_party_index(party)], party, open_counts[get_role(party)] < max_count});
    }
    return dealers;
  }

  // The order takes the bundle's stored triples, if it has any.
  Result<Order*> add_order(const WeightMask& mask, const BundleOrder& order) {
    const auto* name = std::ranges::find(kDealerNames, order.dealer_name);
    const auto prepared = masks_.find(mask.id);
    if (name == kDealerNames.end() || prepared == masks_.end() || orders_.size() == kMaxOrderCount) {
      return make_error(ErrorCode::kProtocolViolation,
                        "the order of bundle {} has an unknown dealer or weight mask, or follows {} incomplete ones",
                        order.bundle_id.to_hex(), orders_.size());
    }
    if (std::ranges::find(orders_, order.bundle_id, &Order::id) != orders_.end()) {
      return make_error(ErrorCode::kProtocolViolation, "bundle {} is ordered again while its generation runs",
                        order.bundle_id.to_hex());
    }
    const protocol::Role role = get_role(static_cast<Party>(name - kDealerNames.begin()));
    const auto stored = stored_triples_.extract(order.bundle_id);
    if (stored && (stored.mapped().mask_id != mask.id || stored.mapped().draft->get_role() != role)) {
      return make_error(ErrorCode::kProtocolViolation, "the triples of bundle {} have another weight mask or dealer",
                        order.bundle_id.to_hex());
    }
    const std::shared_ptr<const GenerationPlan>& plan = mask.model->generation;
    return &orders_.emplace_back(Order{.id = order.bundle_id,
                                       .mask_id = mask.id,
                                       .plan = plan,
                                       .bundle_bytes = mask.model->served->plan->cost.bundle_bytes[role],
                                       .mask = prepared->second,
                                       .draft = stored
                                                    ? stored.mapped().draft
                                                    : std::make_shared<protocol::BundleDraft>(
                                                          plan->layout, role, protocol::BundleDraft::Pads::kDeferred),
                                       .due_time = context_.loop.get_time() + order.pacing_duration,
                                       .is_preemptible = order.is_preemptible,
                                       .triples = stored ? Progress::kComplete : Progress::kWaiting});
  }

  // Wiping a mask or a job's state takes milliseconds, which the loop cannot spare.
  void destroy_on_worker(std::shared_ptr<const void> object) {
    context_.workers.submit(0, [object = std::move(object)]() mutable { object.reset(); });
  }

  // Calls `on_success`, and then starts the jobs that have waited for this one.
  void run_job(const JobId& id, protocol::Role role, const std::shared_ptr<pipeline::Job>& job, TimePoint due_time,
               bool is_preemptible, Task on_success) {
    auto on_done = [this, job = job, on_success = std::move(on_success)](const Status& outcome) mutable {
      if (!outcome.is_ok()) {
        ot_stream_.report_failed_check();
        context_.on_failure(outcome.get_error());
        return;
      }
      std::exchange(on_success, nullptr)();
      destroy_on_worker(std::move(job));
      start_ready_jobs();
    };
    const Status status =
        context_.engine.start_job(id, role, job, due_time, lifetime_.bind_callback(std::move(on_done)), is_preemptible);
    if (!status.is_ok()) {
      context_.on_failure(status.get_error());
    }
  }

  void start_ready_jobs() {
    for (auto entry = orders_.begin(); entry != orders_.end(); ++entry) {
      Order& order = *entry;
      const protocol::Role role = order.draft->get_role();
      if (order.triples == Progress::kWaiting && order.mask->digests != nullptr) {
        order.triples = Progress::kRunning;
        run_job({JobKind::kTriples, order.id.bytes}, role,
                std::make_shared<TripleJob>(order.mask->digests, role, order.draft, context_.random), order.due_time,
                order.is_preemptible, [this, entry] { finish_triples(entry); });
      }
      // No OT is used before its check has passed, which is when the pad job succeeds.
      if (order.guard_bits == Progress::kWaiting && order.pads == Progress::kComplete &&
          order.triples == Progress::kComplete) {
        order.guard_bits = Progress::kRunning;
        // It is due at once, so that a bundle that is almost complete waits for no later one.
        run_job({JobKind::kGuardBits, order.id.bytes}, role, std::make_shared<GuardBitJob>(order.draft), TimePoint(),
                order.is_preemptible, [this, entry] { finish_order(entry); });
      }
    }
  }

  void finish_triples(std::list<Order>::iterator entry) {
    entry->triples = Progress::kComplete;
    if (entry->has_pads()) {
      return;
    }
    Order order = std::move(*entry);
    orders_.erase(entry);
    destroy_on_worker(std::move(order.mask));
    if (order.on_triples) {
      stored_triples_.emplace(order.id, StoredTriples{order.mask_id, std::move(order.draft)});
      order.on_triples();
    }
  }

  void finish_order(std::list<Order>::iterator entry) {
    Order order = std::move(*entry);
    orders_.erase(entry);
    destroy_on_worker(std::move(order.mask));
    std::shared_ptr<protocol::ChunkChecksums> checksums = order.draft->collect_checksums();
    if (checksums == nullptr) {
      context_.on_failure(make_error(ErrorCode::kUnavailable, "bundle {} has changed in memory, which may be faulty",
                                     order.id.to_hex()));
    } else if (order.on_done) {
      order.on_done(protocol::BundleHalf{context_.random.generate_seed(), order.draft->get_role(),
                                         std::move(*order.draft).release_chunks(), std::move(checksums),
                                         order.plan->triples->has_short_fractions()});
    }
  }

  TwoPartyContext context_;
  size_t memory_bytes_;
  OtStream ot_stream_;
  std::map<WeightMaskId, std::shared_ptr<Mask>> masks_;
  std::list<Order> orders_;  // Incomplete, oldest first.
  std::map<BundleId, StoredTriples> stored_triples_;
  Lifetime lifetime_;
};

}  // namespace

size_t get_max_orders_per_role(size_t common_worker_count) {
  return std::min(1 + common_worker_count / kWorkersPerFurtherOrder, kMaxOrdersPerRole);
}

std::unique_ptr<BundleSource> create_two_party_source(TwoPartyContext context) {
  return std::make_unique<TwoPartySource>(std::move(context));
}

}  // namespace twinfer::supply
