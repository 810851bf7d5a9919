#include "gateway/spool/tombstone_store.h"

#include <spdlog/spdlog.h>

#include "base/random.h"
#include "gateway/core/image_identifiers.h"
#include "gateway/spool/document_store.h"
#include "gateway/spool/recent_changes.h"
#include "gateway/spool/row_batches.h"
#include "gateway/spool/tombstone_effects.h"
#include "imaging/eligibility.h"

namespace twinfer::gateway {
namespace {

constexpr size_t kMergeBatchSize = 256;
constexpr std::string_view kDigestKeyLabel = "tombstone digest keys";
constexpr std::string_view kNewTombstoneDocumentKind = "new tombstones";  // A TombstoneList under a random key.

// Sorts like the number.
std::string format_batch_key(uint64_t number) { return fmt::format("{:020}", number); }

TombstoneBatch list_values(const TombstoneMap& tombstones) {
  TombstoneBatch values;
  for (const auto& [key, tombstone] : tombstones) {
    values.push_back(tombstone);
  }
  return values;
}

std::vector<std::span<const wire::Tombstone>> split_into_batches(std::span<const wire::Tombstone> tombstones) {
  std::vector<std::span<const wire::Tombstone>> batches;
  for (size_t start = 0; start < tombstones.size(); start += kMergeBatchSize) {
    batches.push_back(tombstones.subspan(start, std::min(kMergeBatchSize, tombstones.size() - start)));
  }
  return batches;
}

bool is_correction(const wire::Tombstone& tombstone) {
  return tombstone.kind() == wire::Tombstone::OUTDATED_REPORT || tombstone.kind() == wire::Tombstone::REJECTION_NOTE ||
         tombstone.kind() == wire::Tombstone::REJECTED_ORIGINAL;
}

void remove_covered_tombstone(TombstoneMap& tombstones, const wire::Tombstone& tombstone) {
  const auto position = tombstones.find(get_tombstone_key(tombstone));
  if (position != tombstones.end() && covers_tombstone(tombstone, position->second)) {
    tombstones.erase(position);
  }
}

// Of concurrent transactions, which only a shared database has.
TombstoneBatch load_new_tombstones(Transaction& transaction) {
  TombstoneBatch tombstones;
  if (transaction.get_connection().is_shared()) {
    for (const auto& [key, value] : DocumentStore::load_documents(transaction, kNewTombstoneDocumentKind, "")) {
      if (wire::TombstoneList list; list.ParseFromString(value)) {
        tombstones.insert(tombstones.end(), list.tombstones().begin(), list.tombstones().end());
      }
    }
  }
  return tombstones;
}

// From `first_number` on, without the damaged ones.
std::vector<wire::StoredTombstones> load_batches(Transaction& transaction, uint64_t first_number) {
  std::vector<wire::StoredTombstones> batches;
  for (const auto& [key, value] :
       DocumentStore::load_documents(transaction, kTombstoneDocumentKind, format_batch_key(first_number))) {
    if (!batches.emplace_back().ParseFromString(value)) {
      batches.pop_back();
    }
  }
  return batches;
}

std::string compute_image_digest(const std::string& digest_key, const std::string& patient_id,
                                 const std::string& sop_instance_uid) {
  return SpoolKey::compute_keyed_digest(model::view_as_bytes(digest_key),
                                        fmt::format("{}:{}:{}", patient_id.size(), patient_id, sop_instance_uid));
}

bool has_study_digest(const wire::Tombstone& tombstone) {
  return tombstone.kind() == wire::Tombstone::ERASED_IMAGE && !tombstone.cause().empty();
}

bool implies_erasures(const wire::Tombstone& tombstone) {
  return has_study_digest(tombstone) || tombstone.kind() == wire::Tombstone::ERASED_SELECTION;
}

// A backup may have requests of an erased image that had expired before the erasure, so that no tombstone has their
// ids. Returns an ERASED_REQUEST for each, unless it was accepted after a lift.
TombstoneBatch list_implied_erasures(Transaction& transaction, const TombstoneStore& store,
                                     const std::string& digest_key, std::span<const wire::Tombstone> tombstones) {
  std::map<std::string, std::map<std::string, uint64_t>> counters_by_study;  // The inner key is the image's digest.
  for (const wire::Tombstone& tombstone : tombstones) {
    if (has_study_digest(tombstone)) {
      counters_by_study[tombstone.cause()][tombstone.id()] = tombstone.counter();
    }
  }
  TombstoneBatch erasures;
  for (const auto& [study_digest, counters] : counters_by_study) {
    for (const RequestRow& row :
         RowRange(transaction, transaction.query_ids("SELECT id FROM identifiers WHERE digest = ?1", {study_digest}))) {
      const wire::ImageIdentifiers& image = row.get_image();
      for (const std::string& form : list_stored_forms(image.patient_id())) {
        const auto position = counters.find(compute_image_digest(digest_key, form, image.sop_instance_uid()));
        if (row.stored && position != counters.end() &&
            (uint64_t(row.stored->acceptance_time_us()) < position->second || !store.check_image(image).is_ok())) {
          erasures.push_back(create_tombstone(wire::Tombstone::ERASED_REQUEST, row.id));
          break;
        }
      }
    }
  }
  return erasures;
}

}  // namespace

Status TombstoneStore::open_file(const std::filesystem::path& path,
                                 const std::function<Result<TombstoneBatch>()>& list_initial_tombstones,
                                 const std::filesystem::path& copy_path, bool updates_copy) {
  auto file = std::make_unique<TombstoneFile>(path, updates_copy ? copy_path : "");
  Result<TombstoneBatch> tombstones = file->load_tombstones();
  if (!tombstones.is_ok() && tombstones.get_error().code == ErrorCode::kNotFound) {
    spdlog::info("creating tombstone_file {}", path.string());
    tombstones = list_initial_tombstones();
  }
  const Result<TombstoneBatch> copy = load_tombstone_file(copy_path);
  if (!tombstones.is_ok() && tombstones.get_error().code == ErrorCode::kDataLoss && copy.is_ok()) {
    spdlog::error("tombstone_file {} is damaged, and is rebuilt from its copy {}", path.string(), copy_path.string());
    tombstones = TombstoneBatch();
  }
  TWINFER_RETURN_IF_ERROR(tombstones);
  TWINFER_RETURN_IF_ERROR(read_spool());
  TombstoneMap merged;
  for (const TombstoneBatch& batch : {list_tombstones(), *tombstones, copy.is_ok() ? *copy : TombstoneBatch()}) {
    for (const wire::Tombstone& tombstone : batch) {
      merge_tombstone(merged, tombstone);
    }
  }
  const TombstoneBatch all_tombstones = list_values(merged);
  TWINFER_RETURN_IF_ERROR(file->wait_for_revision(file->add_tombstones(all_tombstones)));
  file_ = std::move(file);
  TWINFER_RETURN_IF_ERROR(apply_all_tombstones(all_tombstones));
  merge_tombstones(all_tombstones);
  std::unique_lock lock(mutex_);
  const bool may_erase_rows = std::ranges::any_of(list_values(unstored_), implies_erasures);
  lock.unlock();
  TWINFER_RETURN_IF_ERROR(read_spool());
  return may_erase_rows ? database_.erase_stale_copies() : Status();
}

Status TombstoneStore::add_tombstones(std::span<const TombstoneBatch> batches, const BatchObserver& observe_batch,
                                      const BatchCheck& check_batch) {
  if (file_ != nullptr && !batches.empty()) {
    TWINFER_RETURN_IF_ERROR(file_->rewrite_file());
  }
  for (size_t index = 0; index < batches.size(); ++index) {
    TombstoneBatch batch = batches[index];
    TWINFER_RETURN_IF_ERROR(database_.run_write([&](Transaction& transaction) -> Status {
      TWINFER_RETURN_IF_ERROR(check_batch ? check_batch(transaction, index) : Status());
      if (observe_batch) {
        observe_batch(transaction, index);
      }
      for (wire::Tombstone& tombstone : batch) {
        tombstone.set_time_us(transaction.get_state().database_time_us());
      }
      apply_batch(transaction, batch, /*is_command=*/true);
      store_tombstones(transaction, batch);
      return {};
    }));
    merge_tombstones(batch);
  }
  const Status status = wait_for_file(file_revision_);
  return status.is_ok() ? status : add_context(status.get_error(), "a restore could still undo the change");
}

void TombstoneStore::store_tombstones(Transaction& transaction, std::span<const wire::Tombstone> tombstones) {
  if (tombstones.empty()) {
    return;
  }
  if (!transaction.is_exclusive()) {
    wire::TombstoneList list;
    list.mutable_tombstones()->Assign(tombstones.begin(), tombstones.end());
    DocumentStore::store_document(transaction, kNewTombstoneDocumentKind,
                                  RequestId::generate(get_system_random()).to_hex(), list.SerializeAsString());
    return;
  }
  store_batch(transaction, tombstones);
  const std::lock_guard lock(mutex_);
  for (const wire::Tombstone& tombstone : tombstones) {
    merge_tombstone(uncommitted_, tombstone);
  }
}

void TombstoneStore::collect_new_tombstones(Transaction& transaction) {
  TombstoneBatch tombstones = load_new_tombstones(transaction);
  if (tombstones.empty()) {
    return;
  }
  std::unique_lock lock(mutex_);
  std::erase_if(tombstones, [&](const wire::Tombstone& tombstone) {
    return contains_tombstone(tombstones_, tombstone) && !unstored_.contains(get_tombstone_key(tombstone));
  });
  lock.unlock();
  store_tombstones(transaction, tombstones);
  DocumentStore::remove_documents_before(transaction, kNewTombstoneDocumentKind, "~");
}

TombstoneBatch TombstoneStore::list_new_tombstones(Transaction& transaction) const {
  TombstoneBatch tombstones = load_new_tombstones(transaction);
  const std::lock_guard lock(mutex_);
  if (transaction.is_exclusive()) {
    std::ranges::move(list_values(uncommitted_), std::back_inserter(tombstones));
  }
  return tombstones;
}

Status TombstoneStore::sync_corrections(std::span<const wire::Tombstone> new_tombstones) {
  merge_tombstones(new_tombstones);
  if (!wait_for_file(correction_revision_).is_ok()) {
    return Error{ErrorCode::kUnavailable, "cannot write a correction to tombstone_file; send the instance again"};
  }
  return {};
}

Status TombstoneStore::wait_for_file(const uint64_t& revision) {
  std::unique_lock lock(mutex_);
  const uint64_t awaited_revision = revision;
  lock.unlock();
  return file_ != nullptr ? file_->wait_for_revision(awaited_revision) : Status();
}

Status TombstoneStore::merge_with_source(TombstoneStore& source) {
  TWINFER_RETURN_IF_ERROR(source.read_spool());
  TWINFER_RETURN_IF_ERROR(read_spool());
  merge_digest_keys(source);
  source.merge_digest_keys(*this);
  merge_tombstones(source.list_tombstones());
  TWINFER_RETURN_IF_ERROR(read_spool());
  source.merge_tombstones(list_tombstones());
  TWINFER_RETURN_IF_ERROR(source.read_spool());
  std::ignore = source.wait_for_file(source.file_revision_);
  return {};
}

wire::Tombstone TombstoneStore::create_image_tombstone(wire::Tombstone::Kind kind, const std::string& patient_id,
                                                       const std::string& sop_instance_uid) const {
  // The time orders this tombstone after those that only a stopped gateway's file has.
  return create_tombstone(
      kind, compute_image_digest(digest_key_, patient_id, sop_instance_uid),
      std::max({uint64_t(database_.get_time().time_since_epoch().count()),
                find_image_counter(wire::Tombstone::ERASED_IMAGE, patient_id, sop_instance_uid) + 1,
                find_image_counter(wire::Tombstone::LIFTED_IMAGE, patient_id, sop_instance_uid) + 1}));
}

void TombstoneStore::append_image_tombstone(wire::Tombstone::Kind kind, const std::string& patient_id,
                                            const std::string& sop_instance_uid, TombstoneBatch& batch) const {
  if (!sop_instance_uid.empty()) {
    batch.push_back(create_image_tombstone(kind, patient_id, sop_instance_uid));
  }
}

bool TombstoneStore::is_image_cancelled(const wire::ImageIdentifiers& image) const {
  return find_image_counter(wire::Tombstone::CANCELLED_IMAGE, image.patient_id(), image.sop_instance_uid()) != 0;
}

Status TombstoneStore::check_image(const wire::ImageIdentifiers& image) const {
  const std::string& patient_id = image.patient_id();
  TWINFER_RETURN_IF_ERROR(check_image(patient_id, image.sop_instance_uid()));
  const std::string wildcard = get_study_wildcard(image);
  if (image.sop_instance_uid().empty() || check_image(patient_id, wildcard).is_ok() ||
      find_image_counter(wire::Tombstone::LIFTED_IMAGE, patient_id, image.sop_instance_uid()) >
          find_image_counter(wire::Tombstone::ERASED_IMAGE, patient_id, wildcard)) {
    return {};
  }
  return imaging::make_ineligibility_error(imaging::IneligibilityCause::kErased,
                                           "see `twinfer requests lift`, with the Study Instance UID as the UID");
}

Status TombstoneStore::check_request(const wire::SpooledRequest& request) const {
  const wire::ImageIdentifiers& image = request.origin().identifiers();
  TWINFER_RETURN_IF_ERROR(check_image(image));
  if (const std::string uid = get_erased_uid(request); !check_image(image.patient_id(), uid).is_ok()) {
    return imaging::make_ineligibility_error(imaging::IneligibilityCause::kErased,
                                             fmt::format("see `twinfer requests lift`, with {} as the UID", uid));
  }
  return {};
}

Status TombstoneStore::check_image(const std::string& patient_id, const std::string& sop_instance_uid) const {
  const uint64_t counter = find_image_counter(wire::Tombstone::ERASED_IMAGE, patient_id, sop_instance_uid);
  if (counter != 0 && counter >= find_image_counter(wire::Tombstone::LIFTED_IMAGE, patient_id, sop_instance_uid)) {
    return imaging::make_ineligibility_error(imaging::IneligibilityCause::kErased,
                                             "see `twinfer requests lift`, which accepts the image again");
  }
  return {};
}

Status TombstoneStore::lift_image(const std::string& patient_id, const std::string& sop_instance_uid,
                                  const std::optional<Receipt>& receipt, const std::function<void()>& log_command) {
  TWINFER_RETURN_IF_ERROR(read_spool());
  if (check_image(patient_id, sop_instance_uid).is_ok()) {
    TWINFER_RETURN_IF_ERROR(wait_for_file(file_revision_));  // The command may repeat one whose write has failed.
    return Error{ErrorCode::kNotFound, "no erasure refuses the image with this patient_id and sop_instance_uid"};
  }
  const TombstoneBatch batch = {create_image_tombstone(wire::Tombstone::LIFTED_IMAGE, patient_id, sop_instance_uid)};
  if (log_command) {
    log_command();
  }
  return add_tombstones(std::span(&batch, 1), nullptr,
                        [&](Transaction&, size_t) { return receipt ? check_sender_waits(*receipt) : Status(); });
}

bool TombstoneStore::contains_kind(wire::Tombstone::Kind kind) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(std::array{&tombstones_, &uncommitted_}, [&](const TombstoneMap* tombstones) {
    const auto position = tombstones->lower_bound({kind, ""});
    return position != tombstones->end() && position->first.first == kind;
  });
}

TombstoneBatch TombstoneStore::find_tombstones(wire::Tombstone::Kind kind, const std::string& id_prefix) const {
  const std::lock_guard lock(mutex_);
  TombstoneMap matches;
  for (const TombstoneMap* tombstones : {&tombstones_, &uncommitted_}) {
    for (auto position = tombstones->lower_bound({kind, id_prefix});
         position != tombstones->end() && position->first.first == kind &&
         position->first.second.starts_with(id_prefix);
         ++position) {
      merge_tombstone(matches, position->second);
    }
  }
  return list_values(matches);
}

std::set<std::string> TombstoneStore::list_digest_keys() const {
  const std::lock_guard lock(mutex_);
  return digest_keys_;
}

// A tombstone stays in `unstored_` until a later transaction reads it, so a rollback loses none.
void TombstoneStore::synchronize_spool(Transaction& transaction) {
  if (cursor_.state_mark != transaction.get_state().tombstone_mark()) {
    read_new_batches(transaction);
  }
  std::unique_lock lock(mutex_);
  uncommitted_.clear();
  const TombstoneBatch tombstones = list_values(unstored_);
  lock.unlock();
  for (const std::span<const wire::Tombstone> batch : split_into_batches(tombstones)) {
    apply_batch(transaction, batch);
    apply_batch(transaction, list_implied_erasures(transaction, *this, digest_key_, batch));
    apply_batch(transaction, list_selected_erasures(transaction, batch));
    store_batch(transaction, batch);
  }
  if (std::ranges::count(tombstones, wire::Tombstone::ERASED_IMAGE, &wire::Tombstone::kind) > 0) {
    apply_batch(transaction, list_refused_exclusions(transaction));
  }
}

bool TombstoneStore::has_unstored_tombstones() const {
  const std::lock_guard lock(mutex_);
  return !unstored_.empty() || !uncommitted_.empty();
}

bool TombstoneStore::is_synchronized(const wire::SpoolState& state) const {
  const std::lock_guard lock(mutex_);
  return unstored_.empty() && uncommitted_.empty() && cursor_.state_mark == state.tombstone_mark();
}

Status TombstoneStore::read_spool() {
  return database_.run_write([](Transaction&) { return Status(); });
}

void TombstoneStore::read_new_batches(Transaction& transaction) {
  std::vector<wire::StoredTombstones> batches = load_batches(transaction, cursor_.number);
  const bool continues_history = !batches.empty() && batches[0].mark() == cursor_.mark;
  if (!continues_history && cursor_.number != 0) {
    batches = load_batches(transaction, 0);
  }
  if (transaction.query_rows("SELECT 1").empty()) {  // A statement has failed, so `batches` may be incomplete.
    return;
  }
  const std::lock_guard lock(mutex_);
  cursor_ = {batches.empty() ? 0 : batches.back().number(), batches.empty() ? 0 : batches.back().mark(),
             transaction.get_state().tombstone_mark()};
  if (!continues_history) {
    unstored_ = tombstones_;
  }
  TombstoneBatch stored_tombstones;
  for (wire::StoredTombstones& batch : batches) {
    for (wire::Tombstone& tombstone : *batch.mutable_tombstones()) {
      remove_covered_tombstone(unstored_, tombstone);
      stored_tombstones.push_back(std::move(tombstone));
    }
  }
  insert_tombstones(stored_tombstones);
}

// Also for the tombstones that the spool has: a recovery, a move or a conversion may have added their rows since.
Status TombstoneStore::apply_all_tombstones(std::span<const wire::Tombstone> tombstones) {
  size_t change_count = 0;
  for (const std::span<const wire::Tombstone> batch : split_into_batches(tombstones)) {
    TWINFER_RETURN_IF_ERROR(database_.run_write([&](Transaction& transaction) {
      change_count += apply_batch(transaction, batch);
      return Status();
    }));
  }
  if (change_count == 0) {
    return {};
  }
  spdlog::warn("repeated {} erasures, cancellations or drops that the spool lacked", change_count);
  return database_.erase_stale_copies();
}

size_t TombstoneStore::apply_batch(Transaction& transaction, std::span<const wire::Tombstone> tombstones,
                                   bool is_command) {
  TombstoneBatch images;
  const size_t change_count = apply_tombstones(
      transaction, tombstones, is_command,
      [&](wire::Tombstone::Kind kind, const std::string& patient_id, const std::string& uid) {
        if (!uid.empty() && find_image_counter(kind, patient_id, uid) == 0) {
          // The lowest counter, since every lift is later than the import.
          images.push_back(create_tombstone(kind, compute_image_digest(digest_key_, patient_id, uid), 1));
        }
      });
  if (!images.empty()) {
    store_batch(transaction, images);
    merge_tombstones(images);
  }
  return change_count;
}

void TombstoneStore::store_batch(Transaction& transaction, std::span<const wire::Tombstone> tombstones) {
  wire::SpoolState& state = transaction.get_mutable_state();
  wire::StoredTombstones batch;
  batch.set_number(std::max(state.tombstone_batch_count(), cursor_.number) + 1);  // A rebuilt state counts none.
  batch.set_mark(get_system_random().generate_uint64() | 1);
  batch.mutable_tombstones()->Assign(tombstones.begin(), tombstones.end());
  DocumentStore::store_document(transaction, kTombstoneDocumentKind, format_batch_key(batch.number()),
                                batch.SerializeAsString());
  state.set_tombstone_batch_count(batch.number());
  state.set_tombstone_mark(batch.mark());
}

void TombstoneStore::merge_tombstones(std::span<const wire::Tombstone> tombstones) {
  const std::lock_guard lock(mutex_);
  for (const wire::Tombstone& tombstone : insert_tombstones(tombstones)) {
    merge_tombstone(unstored_, tombstone);
  }
}

void TombstoneStore::merge_digest_keys(const TombstoneStore& other) {
  const SpoolKey& spool_key = database_.get_key();
  for (const std::string& digest_key : other.list_digest_keys()) {
    wire::Tombstone tombstone =
        create_tombstone(wire::Tombstone::DIGEST_KEY, spool_key.compute_keyed_digest(digest_key));
    tombstone.set_sealed_key(spool_key.seal_value(kDigestKeyLabel, tombstone.id(), digest_key));
    merge_tombstones(std::span(&tombstone, 1));
  }
}

TombstoneBatch TombstoneStore::insert_tombstones(std::span<const wire::Tombstone> tombstones) {
  TombstoneBatch additions;
  for (const wire::Tombstone& tombstone : tombstones) {
    if (!merge_tombstone(tombstones_, tombstone)) {
      continue;
    }
    additions.push_back(tombstone);
    erasure_count_ += uint64_t(tombstone.kind() == wire::Tombstone::ERASED_REQUEST ||
                               tombstone.kind() == wire::Tombstone::ERASED_EXCLUSION ||
                               tombstone.kind() == wire::Tombstone::ERASED_SELECTION);
    if (tombstone.kind() == wire::Tombstone::DIGEST_KEY) {
      if (const auto key = database_.get_key().open_value(kDigestKeyLabel, tombstone.id(), tombstone.sealed_key())) {
        digest_keys_.insert(*key);
      }
    }
  }
  if (file_ != nullptr && !additions.empty()) {
    file_revision_ = file_->add_tombstones(additions);
    correction_revision_ = std::ranges::any_of(additions, is_correction) ? file_revision_ : correction_revision_;
  }
  return additions;
}

TombstoneBatch TombstoneStore::list_tombstones() const {
  const std::lock_guard lock(mutex_);
  return list_values(tombstones_);
}

uint64_t TombstoneStore::find_image_counter(wire::Tombstone::Kind kind, const std::string& patient_id,
                                            const std::string& sop_instance_uid) const {
  if (sop_instance_uid.empty() || !contains_kind(kind)) {
    return 0;
  }
  const std::set<std::string> patient_ids = list_stored_forms(patient_id);
  uint64_t counter = 0;
  for (const std::string& digest_key : list_digest_keys()) {
    for (const std::string& form : patient_ids) {
      for (const wire::Tombstone& tombstone :
           find_tombstones(kind, compute_image_digest(digest_key, form, sop_instance_uid))) {
        counter = std::max(counter, tombstone.counter());
      }
    }
  }
  return counter;
}

}  // namespace twinfer::gateway
