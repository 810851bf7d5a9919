#include "supply/two_party_source/matrix_triples.h"

#include <numeric>

#include "lattice/party.h"
#include "protocol/tensor_store.h"
#include "ring/prg.h"
#include "supply/two_party_source/expanded_random.h"

namespace twinfer::supply {

using pipeline::JobTaskIndex;

class MatrixTriples::Exchange {
 public:
  virtual ~Exchange() = default;
  virtual Status run_task(MatrixPlan::Stage stage, size_t task_index, Bytes received, MutableBytes message) = 0;
};

namespace {

using MatrixStage = MatrixPlan::Stage;

static_assert(protocol::kMaxMatrixRingBits == lattice::kMaxRingBits);

// Bounds the memory. The others work while one waits for the partner's digests.
constexpr size_t kMaxRunningExchangeCount = 3;

template <ring::RingWord Word>
class LatticeExchange final : public MatrixTriples::Exchange {
 public:
  LatticeExchange(std::shared_ptr<const lattice::TripleScheme> scheme, const lattice::PublicSeed& public_seed,
                  protocol::BundleDraft& draft, uint32_t matrix_index, RandomSource& random)
      : scheme_(std::move(scheme)),
        public_seed_(public_seed),
        draft_(draft),
        matrix_index_(matrix_index),
        layout_(draft.get_layout().matrices[matrix_index].layout),
        right_mask_prg_(random.generate_seed()),
        random_(random.generate_seed()) {}

  Status run_task(MatrixStage stage, size_t task_index, Bytes received, MutableBytes message) override {
    switch (stage) {
      case MatrixStage::kStartMask:
        mask_.emplace(scheme_, public_seed_, random_);
        store_right_masks();
        break;
      case MatrixStage::kMaskTask:
        run_mask_task(task_index, received, message);
        break;
      case MatrixStage::kStartBundle:
        bundle_.emplace(*mask_, draft_.get_role() == protocol::kRole1, random_);
        break;
      case MatrixStage::kBundleTask:
        run_bundle_task(task_index, received, message);
        break;
      case MatrixStage::kFinish:
        scheme_->check_memory();
        if (!bundle_->has_intact_memory()) {
          return make_error(ErrorCode::kUnavailable, "a matrix triple has changed in memory, which may be faulty");
        }
        bundle_.reset();
        mask_.reset();
        break;
    }
    return {};
  }

 private:
  using Scheme = lattice::UniformWeights<Word>;

  void expand_right_mask(size_t head_index, size_t first_index, std::span<Word> words) const {
    right_mask_prg_.fill_words({static_cast<uint32_t>(head_index), 0}, first_index, words);
  }

  void store_right_masks() {
    SecretArray<Word> words(layout_.get_head_block_count(protocol::kRightMask) * ring::kBlockElementCount);
    for (size_t head_index = 0; head_index < layout_.get_head_count(); ++head_index) {
      expand_right_mask(head_index, 0, words);
      store_mask(protocol::kRightMask, head_index, 0, words);
    }
  }

  void run_mask_task(size_t task_index, Bytes received, MutableBytes message) {
    if (scheme_->mask_schedule.tasks[task_index].kind == lattice::TaskKind::kWrite) {
      mask_->run_write_task(task_index, std::bind_front(&LatticeExchange::expand_right_mask, this), message);
    } else {
      mask_->digests.run_task(task_index, received);
    }
  }

  void run_bundle_task(size_t task_index, Bytes received, MutableBytes message) {
    if (scheme_->bundle_schedule.tasks[task_index].kind == lattice::TaskKind::kWrite) {
      bundle_->run_write_task(task_index, std::bind_front(&LatticeExchange::store_mask, this, protocol::kLeftMask),
                              message);
    } else {
      bundle_->reader.run_task(task_index, received, std::bind_front(&LatticeExchange::store_share, this));
    }
  }

  template <typename Target, typename Source>
  static SecretArray<Target> pad_to_blocks(std::span<const Source> words) {
    auto blocks = SecretArray<Target>::create_zeroed(protocol::count_blocks(words.size()) * ring::kBlockElementCount);
    std::ranges::copy(words, blocks.begin());
    return blocks;
  }

  size_t locate_element(protocol::TriplePart part, size_t head_index, size_t index) const {
    return head_index * layout_.get_head_block_count(part) * ring::kBlockElementCount + index;
  }

  void store_mask(protocol::TriplePart part, size_t head_index, size_t first_index, std::span<const Word> mask) {
    draft_.store_matrix_mask(matrix_index_, part, locate_element(part, head_index, first_index),
                             pad_to_blocks<uint64_t>(mask));
  }

  void store_share(size_t head_index, size_t first_index, std::span<const Word> share,
                   std::span<const uint32_t> guard_bits) {
    draft_.store_wide_product(protocol::kFirstMatrixIndex + matrix_index_,
                              locate_element(protocol::kProductShare, head_index, first_index),
                              pad_to_blocks<uint64_t>(share), pad_to_blocks<uint32_t>(guard_bits));
  }

  const std::shared_ptr<const lattice::TripleScheme> scheme_;
  const lattice::PublicSeed public_seed_;
  protocol::BundleDraft& draft_;
  const uint32_t matrix_index_;
  const protocol::MatrixLayout& layout_;
  const ring::Prg right_mask_prg_;
  ExpandedRandom random_;
  std::optional<lattice::MaskParty<Scheme>> mask_;
  std::optional<lattice::BundleParty<Scheme>> bundle_;
};

// Appends the tasks of `schedule` after the description's last task, and returns their indexes.
std::vector<JobTaskIndex> append_schedule(const lattice::Schedule& schedule, MatrixStage stage,
                                          uint32_t first_unit_index, pipeline::JobDescription& description) {
  const auto first_index = static_cast<JobTaskIndex>(description.tasks.size());
  std::vector<JobTaskIndex> indexes;
  for (uint32_t index = 0; index < schedule.tasks.size(); ++index) {
    pipeline::JobTask task = describe_lattice_task(schedule, index, first_index);
    task.stage_index = stage;
    task.unit_index += first_unit_index;
    task.dependencies.push_back(first_index - 1);
    indexes.push_back(description.add_task(std::move(task)));
  }
  return indexes;
}

}  // namespace

pipeline::JobTask describe_lattice_task(const lattice::Schedule& schedule, uint32_t index, JobTaskIndex first_index) {
  const lattice::Task& source = schedule.tasks[index];
  const bool is_read = source.kind == lattice::TaskKind::kRead;
  const size_t byte_count = is_read ? 0 : source.message_byte_count;
  pipeline::JobTask task{.stage_index = static_cast<uint32_t>(source.kind),
                         .unit_index = index,
                         .dependencies = source.dependencies,
                         .message_bytes = {byte_count, byte_count},
                         .received_task = is_read ? std::optional(first_index + index - 1) : std::nullopt};
  for (JobTaskIndex& dependency : task.dependencies) {
    dependency += first_index;
  }
  return task;
}

Result<MatrixPlan> MatrixPlan::create(const protocol::PairBundleLayout& layout, const lattice::Parameters& parameters,
                                      size_t max_schedule_bytes) {
  MatrixPlan plan;
  for (const protocol::MatrixRecord& record : layout.matrices) {
    const protocol::MatrixLayout& matrix = record.layout;
    std::vector<lattice::OpeningShape> openings;
    openings.reserve(matrix.get_head_count());
    for (uint32_t head_index = 0; head_index < matrix.get_head_count(); ++head_index) {
      openings.push_back({matrix.convolution.input, matrix.ring_bits, {{head_index, 0}}});
    }
    const size_t spare_bytes = max_schedule_bytes - std::min(max_schedule_bytes, plan.bound_schedule_bytes());
    TWINFER_ASSIGN_OR_RETURN(
        auto scheme, lattice::create_triple_scheme(
                         parameters, std::vector(openings.size(), lattice::Layer{matrix.convolution, matrix.ring_bits}),
                         openings, spare_bytes));
    const size_t unit_count = std::max(scheme->mask_schedule.tasks.size(), scheme->bundle_schedule.tasks.size());
    plan.first_unit_indexes.push_back(plan.first_unit_indexes.back() + unit_count);
    plan.schemes.push_back(std::move(scheme));
  }
  return plan;
}

void MatrixPlan::append_tasks(pipeline::JobDescription& description) const {
  TWINFER_CHECK(description.stage_names.size() == MatrixStage::kStartMask);
  description.stage_names.insert(description.stage_names.end(),
                                 {"draw matrix masks", "exchange matrix digests", "start matrix fractions",
                                  "exchange matrix fractions", "check matrix triple"});
  std::vector<JobTaskIndex> last_tasks;
  for (size_t index = 0; index < schemes.size(); ++index) {
    const uint32_t unit_index = first_unit_indexes[index];
    std::vector<JobTaskIndex> tasks;
    if (index >= kMaxRunningExchangeCount) {
      tasks.push_back(last_tasks[index - kMaxRunningExchangeCount]);
    }
    description.add_task({MatrixStage::kStartMask, unit_index, tasks});
    tasks = append_schedule(schemes[index]->mask_schedule, MatrixStage::kMaskTask, unit_index, description);
    description.add_task({MatrixStage::kStartBundle, unit_index, tasks});
    tasks = append_schedule(schemes[index]->bundle_schedule, MatrixStage::kBundleTask, unit_index, description);
    last_tasks.push_back(description.add_task({MatrixStage::kFinish, unit_index, tasks}));
  }
}

bool MatrixPlan::has_task(const pipeline::JobTask& task) { return task.stage_index >= MatrixStage::kStartMask; }

size_t MatrixPlan::bound_schedule_bytes() const {
  return std::transform_reduce(schemes.begin(), schemes.end(), size_t{0}, std::plus(), [](const auto& scheme) {
    return scheme->mask_schedule.bound_memory() + scheme->bundle_schedule.bound_memory();
  });
}

size_t MatrixPlan::bound_working_bytes() const {
  std::array<size_t, kMaxRunningExchangeCount> byte_counts{};
  for (size_t index = 0; index < schemes.size(); ++index) {
    size_t& byte_count = byte_counts[index % byte_counts.size()];
    byte_count =
        std::max(byte_count, schemes[index]->cost.mask_memory_bytes + schemes[index]->cost.bundle_memory_bytes);
  }
  return std::reduce(byte_counts.begin(), byte_counts.end());
}

MatrixTriples::MatrixTriples(const MatrixPlan& plan, const lattice::PublicSeed& public_seed,
                             protocol::BundleDraft& draft, RandomSource& random)
    : plan_(plan) {
  for (const auto& scheme : plan.schemes) {
    protocol::visit_word_type(scheme->layout.word_bits, [&]<typename Word>(Word) {
      exchanges_.push_back(
          std::make_unique<LatticeExchange<Word>>(scheme, public_seed, draft, exchanges_.size(), random));
    });
  }
}

MatrixTriples::~MatrixTriples() = default;

Status MatrixTriples::run_task(const pipeline::JobTask& task, Bytes received, MutableBytes message) {
  const auto first_unit = std::prev(std::ranges::upper_bound(plan_.first_unit_indexes, task.unit_index));
  return exchanges_[first_unit - plan_.first_unit_indexes.begin()]->run_task(
      static_cast<MatrixStage>(task.stage_index), task.unit_index - *first_unit, received, message);
}

}  // namespace twinfer::supply
