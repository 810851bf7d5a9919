#include "cli/study/pacs_retriever.h"

#include <dcmtk/dcmdata/dcuid.h>

#include "imaging/dicom/dataset.h"

namespace twinfer::cli {
namespace {

// An archive may first recall an old image from slower storage.
constexpr std::chrono::seconds kPacsResponseTimeout(300);
constexpr size_t kMaxStudyMatchCount = 100'000;

}  // namespace

Status PacsRetriever::start_listening() {
  TWINFER_RETURN_IF_ERROR(imaging::initialize_dcmtk());
  const gateway::Peer& pacs = options_.pacs;
  TWINFER_ASSIGN_OR_RETURN(tls_layer_, gateway::create_tls_layer(pacs.tls, NET_REQUESTOR, pacs.address.host));
  if (!options_.move_address) {
    storage_classes_ = gateway::list_retrieved_classes("");
    return {};
  }
  // An archive may store from another node than the one that answers queries.
  listener_config_ = {.ae_title = options_.ae_title, .accepts_any_calling_title = true, .tls = pacs.tls};
  return listener_.emplace(listener_config_, static_cast<InstanceReceiver&>(*this), metrics_)
      .start_listening(*options_.move_address);
}

Status PacsRetriever::open_association() {
  if (association_ && association_->is_open()) {
    return {};
  }
  const std::vector<const char*> services = {UID_FINDStudyRootQueryRetrieveInformationModel,
                                             options_.move_address ? UID_MOVEStudyRootQueryRetrieveInformationModel
                                                                   : UID_GETStudyRootQueryRetrieveInformationModel};
  association_.emplace(options_.ae_title, options_.pacs, gateway::ProposedClasses{{}, services, storage_classes_},
                       tls_layer_);
  TWINFER_RETURN_IF_ERROR(association_->open_association());
  for (const char* uid : services) {
    if (!association_->accepts_class(uid)) {
      release_association();
      return make_error(ErrorCode::kFailedPrecondition, "{} does not accept {} from {}{}", options_.pacs.to_string(),
                        gateway::get_class_name(uid), options_.ae_title,
                        uid == services[1] && !options_.move_address ? "; use C-MOVE with --move-address" : "");
    }
  }
  return {};
}

void PacsRetriever::release_association() {
  if (association_ && association_->is_open()) {
    association_->release_association();
  }
}

Result<gateway::QueryAnswer> PacsRetriever::send_query(const char* level, const gateway::QueryKeys& keys) {
  DcmDataset query;
  TWINFER_RETURN_IF_ERROR(gateway::write_identifier(level, gateway::kUtf8CharacterSet, keys, query));
  return association_.value().send_query(query, kPacsResponseTimeout, kMaxStudyMatchCount);
}

Result<std::string> PacsRetriever::retrieve_image(const PacsImage& image) {
  // An association has contexts for only a few classes.
  if (!options_.move_address && !image.sop_class_uid.empty() &&
      std::ranges::count(storage_classes_, image.sop_class_uid) == 0) {
    storage_classes_ = gateway::list_retrieved_classes(image.sop_class_uid);
    release_association();
    TWINFER_RETURN_IF_ERROR(open_association());
  }
  std::unique_lock lock(mutex_);
  instances_.emplace();
  requested_uid_ = image.uids.sop_instance_uid;
  lock.unlock();
  const Result<Uint16> status = send_retrieval("IMAGE", {{DCM_StudyInstanceUID, image.uids.study_instance_uid},
                                                         {DCM_SeriesInstanceUID, image.uids.series_instance_uid},
                                                         {DCM_SOPInstanceUID, image.uids.sop_instance_uid}});
  lock.lock();
  if (options_.move_address && status.is_ok() && *status == STATUS_Success) {
    instance_arrival_.wait_for(lock, options_.store_timeout, [this] { return !instances_.value().empty(); });
  }
  std::vector<Result<std::string>> instances = std::exchange(instances_, std::nullopt).value();
  TWINFER_RETURN_IF_ERROR(status);
  if (instances.size() == 1 && (*status == STATUS_Success || !instances[0].is_ok())) {
    return std::move(instances[0]);
  }
  return make_error(ErrorCode::kNotFound, "the PACS has sent {} instances, and ended the {} with status {:04X}{}",
                    instances.size(), options_.move_address ? "C-MOVE" : "C-GET", *status,
                    *status == STATUS_MOVE_Refused_MoveDestinationUnknown ? ": it does not know --ae-title" : "");
}

Result<size_t> PacsRetriever::count_series_instances(const std::string& study_uid, const std::string& series_uid) {
  std::unique_lock lock(mutex_);
  instance_count_ = 0;
  counted_series_uids_.push_front(series_uid);
  lock.unlock();
  const Result<Uint16> status =
      send_retrieval("SERIES", {{DCM_StudyInstanceUID, study_uid}, {DCM_SeriesInstanceUID, series_uid}});
  lock.lock();
  const size_t count = std::exchange(instance_count_, std::nullopt).value();
  TWINFER_RETURN_IF_ERROR(status);
  return count;
}

Result<Uint16> PacsRetriever::send_retrieval(const char* level, const gateway::QueryKeys& keys) {
  DcmDataset identifier;
  TWINFER_RETURN_IF_ERROR(gateway::write_identifier(level, gateway::kUtf8CharacterSet, keys, identifier));
  return options_.move_address
             ? association_.value().move_instances(identifier, options_.ae_title, kPacsResponseTimeout)
             : association_.value().get_instances(identifier, kPacsResponseTimeout,
                                                  std::bind_front(&PacsRetriever::add_instance, this));
}

// Two instances are an error, so further ones need no memory.
bool PacsRetriever::add_instance(Result<std::string> file) {
  const std::scoped_lock lock(mutex_);
  // Only a decoder process parses the file, and checks the UID again.
  const auto has_uid = [&](const std::string& uid) { return file.is_ok() && file->find(uid) != std::string::npos; };
  if (instance_count_ && has_uid(counted_series_uids_.front())) {
    ++*instance_count_;
    return true;
  }
  // A late instance of an earlier C-MOVE is not this one's. A PACS that queues its transfers may stop at a refusal.
  if (!instances_ || instances_->size() >= 2 || (options_.move_address && file.is_ok() && !has_uid(requested_uid_))) {
    return options_.move_address && std::ranges::any_of(counted_series_uids_, has_uid);
  }
  const bool is_repeated = options_.move_address && file.is_ok() && !instances_->empty() &&
                           instances_->front().is_ok() && *instances_->front() == *file;
  if (!is_repeated) {
    instances_->push_back(std::move(file));
    instance_arrival_.notify_one();
  }
  return true;
}

gateway::StoreOutcome PacsRetriever::submit_instance(std::string_view file_contents, const gateway::Claimant&,
                                                     const gateway::Caller&, const gateway::Receipt&,
                                                     std::string_view) {
  return add_instance(std::string(file_contents)) ? gateway::StoreOutcome()
                                                  : gateway::StoreOutcome{gateway::StoreStatus::kOutOfResources,
                                                                          "the study has not requested this instance"};
}

gateway::StoreOutcome PacsRetriever::refuse_unidentified_instance(const Error& error, const gateway::Caller&) {
  add_instance(error);
  return {gateway::StoreStatus::kUnreadable, error.message};
}

}  // namespace twinfer::cli
