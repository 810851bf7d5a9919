#include "cli/study/pacs_retriever.h"

#include <absl/strings/ascii.h>
#include <dcmtk/dcmdata/dcistrmb.h>
#include <dcmtk/dcmdata/dcuid.h>

#include "gateway/dicom/instance_buffer.h"
#include "imaging/dicom/dataset.h"

namespace twinfer::cli {
namespace {

// An archive may first recall an old image from slower storage.
constexpr std::chrono::seconds kPacsResponseTimeout(300);
constexpr size_t kMaxStudyMatchCount = 100'000;
constexpr size_t kMaxInflatedBytes = size_t{16} << 20;

// The values of the elements with `tag` and the VR UI, in any uncompressed encoding of a data set. It only searches for
// the tag's bytes, so it also finds those within sequences.
std::set<std::string> find_uid_values(std::string_view contents, const DcmTagKey& tag) {
  constexpr size_t kHeaderBytes = 8;
  const std::string little_endian = {char(tag.getGroup()), char(tag.getGroup() >> 8), char(tag.getElement()),
                                     char(tag.getElement() >> 8)};
  const std::string big_endian = {little_endian[1], little_endian[0], little_endian[3], little_endian[2]};
  std::set<std::string> values;
  for (const std::string& pattern : {little_endian, big_endian}) {
    for (size_t index = 0;
         (index = contents.find(pattern, index)) != std::string_view::npos && index + kHeaderBytes <= contents.size();
         ++index) {
      const std::string_view header = contents.substr(index, kHeaderBytes);
      const auto length = static_cast<uint8_t>(header.substr(4, 2) == "UI" ? header[6] | header[7] : header[4]);
      const std::string_view value = contents.substr(index + kHeaderBytes, length);
      const std::string uid(value.substr(0, value.find_first_of(std::string_view(" \0", 2))));
      if (!uid.empty() && std::ranges::all_of(uid, absl::ascii_isgraph)) {
        values.insert(uid);
      }
    }
  }
  return values;
}

// The start of a deflated file's data set, which has its UIDs.
std::optional<std::string> inflate_dataset(std::string_view contents) {
  const std::string header = gateway::format_file_header(UID_DeflatedExplicitVRLittleEndianTransferSyntax);
  if (!contents.starts_with(header)) {
    return std::nullopt;
  }
  DcmInputBufferStream stream;
  stream.setBuffer(contents.data() + header.size(), offile_off_t(contents.size() - header.size()));
  stream.setEos();
  std::string dataset(kMaxInflatedBytes, '\0');
  dataset.resize(stream.installCompressionFilter(ESC_zlib).good() ? stream.read(dataset.data(), kMaxInflatedBytes) : 0);
  return dataset;
}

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

// An association has contexts for only a few classes.
Status PacsRetriever::propose_storage_class(const std::string& sop_class_uid) {
  if (options_.move_address || sop_class_uid.empty() || std::ranges::count(storage_classes_, sop_class_uid) > 0) {
    return {};
  }
  storage_classes_ = gateway::list_retrieved_classes(sop_class_uid);
  release_association();
  return open_association();
}

Result<std::string> PacsRetriever::retrieve_image(const PacsImage& image) {
  TWINFER_RETURN_IF_ERROR(propose_storage_class(image.sop_class_uid));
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

Status PacsRetriever::SeriesCheck::get_verdict() const {
  if (has_unlisted_instance) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the PACS sends {} images of a series, but lists only {}; raise its limit", instance_count,
                      listed_uids.size());
  }
  return missing_uids.empty() ? Status()
                              : make_error(ErrorCode::kFailedPrecondition,
                                           "the PACS counts no images of a series, and their retrieval lacks {} of the "
                                           "{} that it lists, so that listing may be truncated",
                                           missing_uids.size(), listed_uids.size());
}

Status PacsRetriever::check_series(const PacsImage& image, std::set<std::string> listed_uids) {
  TWINFER_RETURN_IF_ERROR(propose_storage_class(image.sop_class_uid));
  const std::string& study_uid = image.uids.study_instance_uid;
  const std::string& series_uid = image.uids.series_instance_uid;
  std::unique_lock lock(mutex_);
  const SeriesCheck& check = series_checks_[series_uid] = {std::move(listed_uids)};
  lock.unlock();
  const Result<Uint16> status =
      send_retrieval("SERIES", {{DCM_StudyInstanceUID, study_uid}, {DCM_SeriesInstanceUID, series_uid}});
  lock.lock();
  const bool has_succeeded = status.is_ok() && *status == STATUS_Success;
  if (has_succeeded && options_.move_address && !check.missing_uids.empty()) {
    return {};
  }
  Status verdict = check.get_verdict();
  series_checks_.erase(series_uid);
  TWINFER_RETURN_IF_ERROR(status);
  return has_succeeded
             ? verdict
             : make_error(ErrorCode::kFailedPrecondition,
                          "the PACS counts no images, and has ended a series' retrieval with status {:04X}, so "
                          "its listing may be truncated",
                          *status);
}

std::map<std::string, Status> PacsRetriever::finish_series_checks() {
  std::unique_lock lock(mutex_);
  const auto is_undecided = [](const auto& entry) { return !entry.second.has_unlisted_instance; };
  // An unlisted instance may be the last one, and as late as any other.
  while (std::ranges::any_of(series_checks_, is_undecided) &&
         instance_arrival_.wait_for(lock, options_.store_timeout) == std::cv_status::no_timeout) {
  }
  std::map<std::string, Status> verdicts;
  for (const auto& [series_uid, check] : series_checks_) {
    verdicts[series_uid] = check.get_verdict();
  }
  return verdicts;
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
  const std::string_view file_contents = file.is_ok() ? *file : std::string_view();
  const std::optional<std::string> dataset = inflate_dataset(file_contents);
  const std::string_view contents = dataset ? *dataset : file_contents;
  const std::scoped_lock lock(mutex_);
  const std::set<std::string> instance_uids = options_.move_address || !series_checks_.empty()
                                                  ? find_uid_values(contents, DCM_SOPInstanceUID)
                                                  : std::set<std::string>();
  // A late instance of an earlier C-MOVE is not this one's. Only a decoder process parses it, and checks the UID again.
  const bool is_requested =
      instances_ && (!options_.move_address || !file.is_ok() ||
                     (instance_uids.empty() ? contents.find(requested_uid_) != std::string_view::npos
                                            : instance_uids.contains(requested_uid_)));
  const bool is_repeated = is_requested && options_.move_address && file.is_ok() && !instances_->empty() &&
                           instances_->front().is_ok() && *instances_->front() == file_contents;
  if (is_requested && !is_repeated && instances_->size() < 2) {
    instances_->push_back(std::move(file));
    instance_arrival_.notify_one();
    return true;
  }
  // A PACS that queues its transfers may stop at a refusal.
  for (const std::string& series_uid : find_uid_values(contents, DCM_SeriesInstanceUID)) {
    if (const auto entry = series_checks_.find(series_uid); entry != series_checks_.end()) {
      SeriesCheck& check = entry->second;
      ++check.instance_count;
      std::erase_if(check.missing_uids, [&](const std::string& uid) { return instance_uids.contains(uid); });
      check.has_unlisted_instance |=
          std::ranges::none_of(instance_uids, [&](const std::string& uid) { return check.listed_uids.contains(uid); });
      instance_arrival_.notify_one();
      return true;
    }
  }
  return is_repeated;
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
