// What a gateway and the hospital's commands read, apart from images and inference requests.
#include "base/file.h"
#include "cli/study/study_file.h"
#include "fuzz/targets.h"
#include "gateway/config.h"
#include "gateway/core/image_identifiers.h"
#include "gateway/core/resend_identity.h"
#include "gateway/http/content_decoder.h"
#include "gateway/http/routes.h"
#include "gateway/rendering/report.h"
#include "imaging/dicom/dataset.h"
#include "imaging/overlay/preview.h"
#include "model/model_file.h"
#include "model/testing/test_models.h"
#include "storage/postgres_connection.h"
#include "storage/sqlite_salvage.h"

namespace twinfer::fuzz {
namespace {

using namespace std::string_literals;
using imaging::PreviewCoding;

constexpr size_t kPageBytes = 512;

auto list_seeds(std::vector<std::string> seeds) {
  return [seeds = std::move(seeds)] { return seeds; };
}

// The input is also a cell's text, which must be equal after the file is opened again.
void run_study_file(std::string_view input) {
  const cli::StudyRow row = {{"scan", cli::format_text_cell(input)}};
  if (auto file = cli::StudyFile::open_file(write_input("study.csv", input));
      !file.is_ok() || !file->start_appending({"scan"}).is_ok() || !file->append_row(row).is_ok()) {
    return;
  }
  TWINFER_CHECK(cli::StudyFile::open_file("study.csv")->get_rows().back() == row);
}

void run_preview(std::string_view input) {
  for (const PreviewCoding coding : {PreviewCoding::kRaw, PreviewCoding::kResiduals, PreviewCoding::kJpegLs}) {
    if (const auto preview = imaging::decode_preview(input, coding); preview.is_ok()) {
      const std::string encoded = imaging::encode_preview(*preview, coding);
      TWINFER_CHECK(imaging::decode_preview(encoded, coding).is_ok());
      imaging::resize_long_side(preview->image, 32);
    }
  }
}

std::vector<std::string> create_previews() {
  const imaging::Preview preview = {imaging::allocate_image(4, 6, 3), 40, 60};
  return {imaging::encode_preview(preview, PreviewCoding::kRaw),
          imaging::encode_preview(preview, PreviewCoding::kResiduals),
          imaging::encode_preview(preview, PreviewCoding::kJpegLs)};
}

// Covers the conversions of character sets, and the texts of a report.
void run_delivery_context(std::string_view input) {
  static const gateway::RequestRecord record = {
      .version = *model::create_version(model::testing::build_tiny_model(1).manifest, {}),
      .state = gateway::RequestState::kFailed,
      .error = {ErrorCode::kUnavailable, "\u00e9 needs UTF-8"}};
  TWINFER_CHECK(imaging::initialize_dcmtk().is_ok());
  if (const auto attributes = gateway::decode_delivery_context(input); attributes.is_ok()) {
    gateway::get_image_identifiers(*attributes);
    gateway::get_resend_identity(*attributes);
    std::ignore = gateway::build_report(record, input, {gateway::get_report_reference(record, input)});
  }
}

std::vector<std::string> create_delivery_contexts() {
  imaging::DicomAttributes attributes;
  attributes.sop_class_uid = "1.2.840.10008.5.1.4.1.1.1";
  attributes.sop_instance_uid = attributes.series_instance_uid = attributes.study_instance_uid = "1.2.3";
  std::vector<std::string> seeds;
  for (const auto& [character_set, name] : {std::pair("ISO_IR 100", "\xe9^a"),
                                            {"ISO_IR 192", "\u00e9^a"},
                                            {"GB18030", "\xcd\xf5"},
                                            {"\\ISO 2022 IR 149", "\x1b$)C\xfb\xf3"},
                                            {"ISO 2022 IR 13\\ISO 2022 IR 87", "\xd4=\x1b$B;3ED\x1b(J"}}) {
    attributes.character_set = character_set;
    attributes.patient_name = attributes.patient_id = name;
    seeds.push_back(gateway::encode_delivery_context(attributes));
  }
  return seeds;
}

void run_content_encoding(std::string_view input) {
  const auto decoder = gateway::ContentDecoder::create_decoder("gzip");
  const auto discard_data = [](std::string_view /*data*/) { return true; };
  std::ignore = decoder->decode_data(input.substr(0, input.size() / 3), discard_data) &&
                decoder->decode_data(input.substr(input.size() / 3), discard_data);
}

// The second page is a table leaf with one row: 7, 'a'.
std::string create_sqlite_file() {
  std::string file = std::string(kPageBytes, '\0') + "\x0d\0\0\0\x01\0\x0a\0\0\x0a\x05\x01\x03\x01\x0f\x07\x61"s;
  file.resize(3 * kPageBytes);
  return file;
}

// The input is the node file, a null byte and the token file.
void run_gateway_config(std::string_view input) {
  static const auto cluster_path = write_input("cluster.toml", create_cluster_file());
  const size_t config_size = std::min(input.find('\0'), input.size());
  write_input("tokens", input.substr(std::min(config_size + 1, input.size())));
  std::ignore = gateway::load_gateway_config(write_input("input.toml", input.substr(0, config_size)));
}

constexpr const char* kGatewayFile = R"(format_version = 1
cluster_file = "cluster.toml"
certificate = "hospital.crt"
private_key = "hospital.key"
name = "g"
data_directory = "data"
listen_address = "127.0.0.1:1"
metrics_address = "127.0.0.1:2"
canary_fraction = 0.5
access_log_file = "access"
pinned_versions = { a = "00112233445566778899aabbccddeeff" }
http = { token_file = "tokens", administrators = ["a"] }
[dicom]
listen_address = "127.0.0.1:3"
models = ["a", "b"]
reports = { address = "127.0.0.1:4", ae_title = "PACS", overlays = true }
)";

}  // namespace

void add_hospital_targets(Targets& targets) {
  targets["study_file"] = {run_study_file, list_seeds({"", "scan,row_checksum\r\n\"a b\",c0"})};
  targets["preview"] = {run_preview, create_previews};
  targets["delivery_context"] = {run_delivery_context, create_delivery_contexts};
  targets["content_encoding"] = {run_content_encoding, list_seeds({"\x78\x9c\x4b\x04\0\0\x62\0\x62"s})};
  targets["gateway_config"] = {run_gateway_config, list_seeds({kGatewayFile + "\0a 0123456789abcdef0123456789\n"s})};
  targets["request_selector"] = {[](std::string_view input) { std::ignore = gateway::parse_selector(input); },
                                 list_seeds({R"({"patient_id": "a", "issuer_of_patient_id": "b"})",
                                             R"({"request_id": "00112233445566778899aabbccddeeff"})"})};
  targets["request_target"] = {[](std::string_view input) { transport::HttpRequestHead().set_target(input); },
                               list_seeds({"/a%2Fb?c=d+e&f=%41"})};
  targets["sqlite_salvage"] = {
      [](std::string_view input) { storage::salvage_rows(input, kPageBytes, [](const storage::SqlRow& /*row*/) {}); },
      list_seeds({create_sqlite_file()})};
  // A connection opens only with its first transaction.
  targets["database_url"] = {
      [](std::string_view input) { std::ignore = storage::create_postgres_connection(std::string(input)); },
      list_seeds({"postgresql://a:b@c:1,d/e?sslmode=require", "host=a,b port=1"})};
}

}  // namespace twinfer::fuzz
