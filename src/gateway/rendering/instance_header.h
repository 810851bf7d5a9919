// What the report and the overlay of one request have in common: the patient, the study, the equipment and the UIDs.
#pragma once

#include <dcmtk/dcmdata/dcitem.h>

#include "gateway/core/request.h"
#include "imaging/dicom_attributes.h"

namespace twinfer::gateway {

inline constexpr const char* kPrivateCodingScheme = "99TWINFER";

// A report needs these UIDs to find its study.
Status check_uids(const imaging::DicomAttributes& attributes);

// What the spool keeps of an image's attributes until its report is delivered.
std::string encode_delivery_context(const imaging::DicomAttributes& source);
Result<imaging::DicomAttributes> decode_delivery_context(std::string_view delivery_context);

struct ReportSubject {
  imaging::DicomAttributes source;
  std::string identity;  // What the new UIDs depend on. See build_report().
  // Likewise for its series. A failure is no result, and has series of its own, whose descriptions say so.
  std::string series_identity;
};

Result<ReportSubject> parse_subject(const RequestRecord& record, std::string_view delivery_context);

// The form 2.25.<UUID>, with a version 8 UUID from a digest.
std::string derive_uid(std::string_view purpose, const std::string& identity);
// Whether `uid` has that form. A PACS that replaces UIDs generates none.
bool is_derived_uid(std::string_view uid);
// The Series Description of a report with a result.
std::string format_report_description(const model::Manifest& manifest);

// An instance that a gateway stores in the study of an image.
struct ResultInstance {
  std::string sop_class_uid;
  std::string series_instance_uid;
  std::string sop_instance_uid;
};

// For a ReportSubject's identities.
ResultInstance derive_report_instance(const std::string& identity, const std::string& series_identity);
ResultInstance derive_overlay_instance(const std::string& identity, const std::string& series_identity);

Status put_strings(DcmItem& item, std::initializer_list<std::pair<DcmTagKey, std::string>> values);

// The patient's and the study's attributes in the source's character set, the content's time, and the manufacturer.
Status write_study_header(const imaging::DicomAttributes& source, WallTime content_time, DcmItem& dataset);
// The same, with the request's model as the contributing equipment.
Status write_instance_header(const RequestRecord& record, const imaging::DicomAttributes& source, DcmItem& dataset);
// False if `dataset` has taken another accession number from the PACS.
bool has_same_order(const imaging::DicomAttributes& source, DcmItem& dataset);
// Adds the issuers of the identifiers, and the order if has_same_order().
Status write_order_attributes(const imaging::DicomAttributes& source, DcmItem& dataset);

}  // namespace twinfer::gateway
