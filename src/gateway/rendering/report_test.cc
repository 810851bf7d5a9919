#include "gateway/rendering/report.h"

#include <dcmtk/dcmsr/dsrdoc.h>
#include <gmock/gmock.h>

#include "gateway/rendering/hl7_message.h"
#include "gateway/rendering/secondary_capture.h"
#include "imaging/dicom/attribute_fields.h"
#include "imaging/overlay/preview.h"
#include "model/testing/test_models.h"

namespace twinfer::gateway {
namespace {

using imaging::get_string;
using ::testing::HasSubstr;

class ReportTest : public ::testing::Test {
 protected:
  ReportTest() {
    EXPECT_TRUE(imaging::initialize_dcmtk().is_ok());
    version_->manifest = model::testing::build_tiny_model(1).manifest;
    for (std::string& label : version_->manifest.labels) {
      label += " finding";
    }
    record_.logits_fixed_point.resize(version_->manifest.labels.size());
  }

  std::unique_ptr<DcmDataset> create_report() {
    return *build_report(record_, encode_delivery_context(source_).replace(0, context_prefix_.size(), context_prefix_),
                         {});
  }
  std::string get_report_value(const DcmTagKey& tag) { return get_string(*create_report(), tag); }

  std::string print_report() {
    DSRDocument document;
    EXPECT_TRUE(document.read(*create_report()).good());
    std::ostringstream text;
    document.print(text);
    return text.str();
  }

  std::string context_prefix_;  // Empty: the current one.
  std::shared_ptr<model::ModelVersion> version_ = std::make_shared<model::ModelVersion>();
  RequestRecord record_ = {.version = version_, .state = RequestState::kSucceeded};
  imaging::DicomAttributes source_ = {.sop_class_uid = "1.2.840.10008.5.1.4.1.1.1",
                                      .sop_instance_uid = "1.2.3",
                                      .series_instance_uid = "1.2.4",
                                      .study_instance_uid = "1.2.5",
                                      .character_set = "ISO_IR 100",
                                      .patient_name = "Zo\xeb"};
};

TEST_F(ReportTest, UidChangesWithTheRequestButNotWithTheResult) {
  const std::string uid = get_report_value(DCM_SOPInstanceUID);
  ++record_.logits_fixed_point[0];
  EXPECT_EQ(get_report_value(DCM_SOPInstanceUID), uid);
  ++record_.id.bytes[0];
  EXPECT_NE(get_report_value(DCM_SOPInstanceUID), uid);
}

TEST_F(ReportTest, FailureOfAnUnboundRequestNamesNoVersion) {
  record_.state = RequestState::kFailed;
  version_->id.bytes.fill(0xab);
  const auto format_outputs = [&] {
    std::ostringstream header;
    create_report()->print(header);
    return std::vector{print_report(), header.str(), build_result_message({}, {}, record_, source_, {}),
                       build_retraction_message({}, {}, record_, {}, {}, "W", {})};
  };
  EXPECT_THAT(format_outputs(), ::testing::Each(HasSubstr(version_->id.to_hex())));
  record_.is_unbound = true;
  EXPECT_THAT(format_outputs(), ::testing::Each(::testing::Not(HasSubstr(version_->id.to_hex()))));
}

TEST_F(ReportTest, UidOfAContextFromTheSecondReleaseChangesWithTheResultButNotWithTheRequest) {
  context_prefix_ = "2:";
  std::set<std::string> uids = {get_report_value(DCM_SOPInstanceUID)};
  const auto is_uid_new = [&] { return uids.insert(get_report_value(DCM_SOPInstanceUID)).second; };
  ++record_.id.bytes[0];
  EXPECT_FALSE(is_uid_new());
  ++record_.logits_fixed_point[0];
  EXPECT_TRUE(is_uid_new());
  ++version_->id.bytes[0];
  EXPECT_TRUE(is_uid_new());
  source_.sop_instance_uid += "1";
  EXPECT_TRUE(is_uid_new());
  source_.accession_number = "CORRECTED";
  EXPECT_TRUE(is_uid_new());
  record_.superseded_ids.emplace_back();
  EXPECT_TRUE(is_uid_new());
  ++record_.id.bytes[0];
  record_.state = RequestState::kFailed;
  EXPECT_TRUE(is_uid_new());
  EXPECT_FALSE(is_uid_new());
}

TEST_F(ReportTest, KeepsTheUidOfAContextFromTheFirstRelease) {
  const auto report = *build_report(record_, imaging::serialize_dicom_attributes(source_), {});
  EXPECT_EQ(get_string(*report, DCM_SOPInstanceUID), "2.25.294965598119088155955275162837352170269");
}

// A spool may hold such a request from a release that accepted it.
// Only release 0.1.0 accepted a scan with a report for such a model.
TEST_F(ReportTest, KeepsTheScoresUnderPlaceholderLabelsAndHasAComment) {
  version_->manifest.labels[0] = "class_0";
  EXPECT_THAT(print_report(), HasSubstr("the model has no labels"));
  EXPECT_THAT(print_report(), HasSubstr("class_0"));
  EXPECT_THAT(print_report(), ::testing::Not(HasSubstr("not scored")));
  EXPECT_EQ(get_report_value(DCM_SeriesDescription), "Model scores: " + version_->manifest.name);
}

TEST_F(ReportTest, KeepsTheCharacterSetUnlessALabelNeedsUtf8) {
  EXPECT_EQ(get_report_value(DCM_PatientName), "Zo\xeb");
  version_->manifest.labels[0] = "bactérienne";
  EXPECT_EQ(get_report_value(DCM_PatientName), "Zoë");
  EXPECT_EQ(get_report_value(DCM_SpecificCharacterSet), "ISO_IR 192");
  EXPECT_THAT(print_report(), HasSubstr("bactérienne"));
  source_.character_set = "UNKNOWN";
  EXPECT_EQ(get_report_value(DCM_PatientName), "Zo\xeb");
  EXPECT_THAT(print_report(), HasSubstr("bactérienne"));
}

TEST_F(ReportTest, ConvertsNamesWithCodeExtensions) {
  version_->manifest.labels[0] = "肺炎";
  for (const auto& [character_set, name, expected] : std::vector<std::array<std::string, 3>>{
           {"\\ISO 2022 IR 87", "Yamada^Tarou=\x1b$B;3ED\x1b(B^\x1b$BB@O:\x1b(B", "Yamada^Tarou=山田^太郎"},
           {"ISO 2022 IR 13\\ISO 2022 IR 87", "\xd4\xcf\xc0\xde=\x1b$B;3ED\x1b(J^A", "ﾔﾏﾀﾞ=山田^A"},
           {"\\ISO 2022 IR 87\\ISO 2022 IR 159", "\x1b$B?9\x1b$(Dl?\x1b$B30\x1b(B", "森鷗外"},
           {"\\ISO 2022 IR 87", "\x1b$BK\\ED\x1b(B", "本田"},
           {"ISO 2022 IR 100\\ISO 2022 IR 87", "Zo\xeb=\x1b$B;3\x1b(B", "Zoë=山"},
           {"\\ISO 2022 IR 149", "Hong=\x1b$)C\xfb\xf3", "Hong=洪"},
           {"ISO 2022 IR 149", "Hong=\x1b$)C\xfb\xf3", "Hong=洪"},
           {"ISO_IR 149", "Hong=\xfb\xf3", "Hong=洪"},
           {"ISO_IR 203", "\xa6imon", "Šimon"},
           {"ISO 2022 IR 100", "Zo\xeb", "Zoë"},
           {"ISO 2022 IR 144", "\xcf\xdd", "Ян"},
           {"GB18030", "Wang=\xcd\xf5", "Wang=王"}}) {
    source_.character_set = character_set;
    source_.patient_name = name;
    EXPECT_EQ(get_report_value(DCM_PatientName), expected);
    EXPECT_EQ(get_report_value(DCM_SpecificCharacterSet), "ISO_IR 192") << expected;
  }
}

TEST_F(ReportTest, KeepsTheLeadingSpacesOfThePatientId) {
  for (const char* label : {"ascii", "bactérienne"}) {
    for (const char* character_set : {"ISO_IR 100", "ISO_IR 203", "ISO_IR 192", ""}) {
      version_->manifest.labels[0] = label;
      source_.character_set = character_set;
      source_.patient_name = "Zoe";
      source_.patient_id = "  4711";
      EXPECT_EQ(imaging::read_attribute_fields(*create_report()).patient_id, "  4711") << label << character_set;
    }
  }
}

// A spool may hold such a request from a release that accepted it.
TEST_F(ReportTest, FailsForAUidThatStartsWithAnEqualsSign) {
  for (std::string* uid :
       {&source_.sop_class_uid, &source_.sop_instance_uid, &source_.series_instance_uid, &source_.study_instance_uid}) {
    for (const char* value : {"=1.2.3", "=CTImageStorage"}) {
      *uid = value;
      const auto report = build_report(record_, "2:" + imaging::serialize_dicom_attributes(source_), {});
      ASSERT_FALSE(report.is_ok());
      EXPECT_THAT(report.get_error().message, HasSubstr("is invalid"));
    }
    *uid = "1.2.3";
  }
}

TEST_F(ReportTest, ReportAndOverlayAreBuiltForEveryValueThatIsAccepted) {
  using namespace std::string_literals;
  const imaging::Preview preview = {imaging::allocate_image(8, 8, 1), 8, 8};
  version_->manifest.labels[0] = "=bactérienne\\<b>";
  for (const std::string& value :
       {"=1"s, "\\\\"s, "a\0b"s, "\xff\xfe\x1b"s, "\x1b$B\r\n%s<"s, "+9999"s, std::string(1024, '9')}) {
    for (const imaging::AttributeField& field : imaging::get_attribute_fields()) {
      imaging::DicomAttributes source = source_;
      source.*field.member = value;
      const std::string context = encode_delivery_context(source);
      const bool is_accepted = check_uids(source).is_ok();
      EXPECT_EQ(build_report(record_, context, {}).is_ok(), is_accepted) << field.tag << value;
      EXPECT_EQ(build_secondary_capture(record_, context, preview).is_ok(), is_accepted) << field.tag << value;
    }
  }
}

// A release that aborted on such a report had already stored its reference.
TEST_F(ReportTest, OmitsAPredecessorWhoseStudyUidCannotBeWritten) {
  EXPECT_TRUE(build_report(record_, encode_delivery_context(source_), {R"(=1.2\1.3\1.4)"}).is_ok());
}

// Such a report could otherwise never be delivered.
TEST_F(ReportTest, IsBuiltForNonconformingSources) {
  source_ = {.sop_class_uid = "1.2.840.10008.5.1.4.1.1.999",
             .sop_instance_uid = "1.02.abc",
             .series_instance_uid = "x",
             .study_instance_uid = "y",
             .patient_birth_date = "unknown",
             .study_date = "2024.02.29"};
  EXPECT_EQ(get_report_value(DCM_StudyInstanceUID), "y");
  EXPECT_EQ(get_report_value(DCM_StudyDate), "2024.02.29");
}

}  // namespace
}  // namespace twinfer::gateway
