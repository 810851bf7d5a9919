// Stored formats and request bodies.
#include <fstream>

#include "base/file.h"
#include "base/testing/seeded_random.h"
#include "cli/load/workload.h"
#include "compiler/expected_scores_file.h"
#include "compiler/onnx_importer.h"
#include "compiler/rewrites.h"
#include "config/node_config.h"
#include "fuzz/targets.h"
#include "gateway/core/input_codec.h"
#include "gateway/http/inference_codec.h"
#include "gateway/http/multipart.h"
#include "identity/testing/fake_signature.h"
#include "imaging/dicom_attributes.h"
#include "model/evaluator.h"
#include "model/lifecycle.h"
#include "model/model_file.h"
#include "model/publication.h"
#include "model/result_json.h"
#include "model/testing/test_models.h"
#include "pipeline/tile_graph.h"
#include "protocol/plan.h"

namespace twinfer::fuzz {
namespace {

using model::view_as_bytes;
using model::view_as_text;

// Valid programs that are larger than this are only parsed, since running them takes too long.
constexpr size_t kMaxElementCount = 1 << 17;

template <typename Serialize>
std::vector<std::string> serialize_test_models(Serialize serialize) {
  std::vector<std::string> seeds = {serialize(model::testing::build_tiny_model(1)),
                                    serialize(model::testing::build_residual_model(1, 12, 2))};
  for (uint64_t seed = 0; seed < 16; ++seed) {
    seeds.push_back(serialize(model::testing::build_random_model(seed)));
  }
  for (uint64_t seed = 0; seed < 8; ++seed) {
    seeds.push_back(serialize(model::testing::build_random_model(seed, {true, true, true})));
  }
  return seeds;
}

model::ModelShare create_share(const model::CompiledModel& compiled) {
  return std::move((*model::share_model(compiled, Seed{}))[0]);
}

bool is_small(const model::Program& program) {
  size_t element_count = 0;
  for (const model::Node& node : program.nodes) {
    element_count += node.shape.get_element_count();
  }
  return element_count <= kMaxElementCount;
}

// Appends the checksum, which would otherwise stop every mutation.
void run_model_file(std::string_view input) {
  std::ignore = model::parse_model(view_as_bytes(input));
  const std::string file = std::string(input).append(view_as_text(model::compute_digest({view_as_bytes(input)})));
  const auto compiled = model::parse_model(view_as_bytes(file));
  if (compiled.is_ok() && is_small(compiled->manifest.program)) {
    const model::Program& program = compiled->manifest.program;
    if (const auto evaluator = model::Evaluator::create(program, compiled->parameters); evaluator.is_ok()) {
      if (const auto outputs = evaluator->evaluate_scan(model::testing::generate_input(program, 0)); outputs.is_ok()) {
        model::describe_result(compiled->manifest, *outputs, /*is_out_of_range=*/false);
      }
    }
  }
}

template <protocol::Mode kMode>
void run_version_description(std::string_view input) {
  ModelVersionId id;
  std::copy_n(model::compute_digest({model::view_as_bytes(input)}).begin(), id.bytes.size(), id.bytes.begin());
  const auto version = model::parse_version(std::string(input));
  const bool is_accepted_by_client = model::parse_version_for_client(std::string(input), id).is_ok();
  TWINFER_CHECK(is_accepted_by_client || !version.is_ok());
  if (version.is_ok() && is_small((*version)->manifest.program)) {
    if (const auto plan = protocol::create_plan((*version)->manifest.program, kMode); plan.is_ok()) {
      pipeline::create_scan_graph(**plan, {}, protocol::kRole0);
      pipeline::create_weight_graph(**plan, {});
    }
  }
}

void add_model_targets(Targets& targets) {
  targets["model_file"] = {run_model_file, [] {
                             return serialize_test_models([](const model::CompiledModel& compiled) {
                               const Buffer file = *model::serialize_model(compiled);
                               return std::string(view_as_text(Bytes(file).first(file.size() - sizeof(model::Digest))));
                             });
                           }};
  targets["share_file"] = {[](std::string_view input) { std::ignore = model::parse_share(view_as_bytes(input)); },
                           [] {
                             return serialize_test_models([](const model::CompiledModel& compiled) {
                               return std::string(view_as_text(model::serialize_share(create_share(compiled))));
                             });
                           }};
  const auto serialize_descriptions = [] {
    return serialize_test_models(
        [](const model::CompiledModel& compiled) { return create_share(compiled).version->description; });
  };
  targets["version_description"] = {run_version_description<protocol::Mode::kDealer>, serialize_descriptions};
  targets["two_party_version_description"] = {run_version_description<protocol::Mode::kPair>, serialize_descriptions};
  const auto tiny_model = std::make_shared<const model::CompiledModel>(model::testing::build_tiny_model(1));
  targets["publication_file"] = {
      [=](std::string_view input) {
        write_input(model::get_publication_path("model.twm"), input);
        std::ignore = model::read_published_versions("model.twm", *tiny_model);
      },
      [=] {
        testing::SeededRandom random(1);
        TWINFER_CHECK(model::prepare_publication("model.twm", *tiny_model, {}, true, random).is_ok());
        return std::vector{*read_file(model::get_publication_path("model.twm"), 4096)};
      }};
  const identity::testing::FakeSigner signer({identity::Role::kVendor, "vendor", "vendor"});
  targets["lifecycle_record"] = {
      [=](std::string_view input) {
        wire::SignedRecord record;
        record.set_record(std::string(input));
        record.set_signature(signer.sign_record(input));
        std::ignore = model::verify_lifecycle_record(record, identity::testing::FakeSignatureVerifier());
      },
      [=] {
        return std::vector{
            model::sign_lifecycle_record({.model_name = "tiny", .sequence = 1}, signer).record(),
            model::sign_lifecycle_record(
                {.kind = model::RecordKind::kRestriction, .model_name = "tiny", .hospital_names = {"north"}}, signer)
                .record()};
      }};
}

void add_gateway_targets(Targets& targets) {
  const gateway::RequestRecord record{.version = create_share(model::testing::build_tiny_model(1)).version};
  targets["spooled_input"] = {
      [=](std::string_view input) { std::ignore = gateway::decode_input(record, view_as_bytes(input)); },
      [=] {
        const RingArray input = model::testing::generate_input(record.version->manifest.program, 0);
        return std::vector{std::string(view_as_text(gateway::encode_input(record, input)))};
      }};
  // The first line is the header with the length of the JSON.
  const auto run_request = [=](std::string_view input) {
    const size_t line_size = std::min(input.find('\n'), input.size());
    std::ignore = gateway::parse_inference_request(record.version->manifest, input.substr(line_size),
                                                   std::string(input.substr(0, line_size)));
  };
  const auto generate_requests = [=] {
    const std::string prefix = fmt::format(
        "\n"
        R"({{"id": "a", "outputs": [{{"name": "scores", "parameters": {{"binary_data": true}}}}], )"
        R"("inputs": [{{"name": "{}", "datatype": "FP32", "shape": [1, 1, 8, 8], )",
        record.version->manifest.input.name);
    const std::string binary = prefix + R"("parameters": {"binary_data_size": 256}}]})";
    return std::vector{fmt::format(R"({}"data": [[{}]]}}]}})", prefix, fmt::join(std::vector(64, 0.5), ",")),
                       std::to_string(binary.size()) + binary + std::string(256, '\0')};
  };
  targets["inference_request"] = {run_request, generate_requests};
  // The first line is the content type.
  targets["multipart"] = {
      [](std::string_view input) {
        const size_t line_size = std::min(input.find('\n'), input.size());
        gateway::MediaType type = gateway::parse_media_type(std::string(input.substr(0, line_size)));
        std::ignore =
            gateway::split_parts(input.substr(std::min(line_size + 1, input.size())), type.parameters["boundary"]);
      },
      [] {
        return std::vector<std::string>{
            "multipart/related; type=\"a/b\"; boundary=x\n--x\r\nA: b\r\n\r\none\r\n--x\r\n\r\ntwo\r\n--x--\r\n"};
      }};
}

std::vector<std::string> create_node_files() {
  const std::string common = R"(format_version = 1
cluster_file = "cluster.toml"
certificate = "node.crt"
private_key = "node.key"
listen_address = "0.0.0.0:1"
metrics_address = "[::]:2"
memory_limit_mib = 100
handshake_timeout_s = 0.5
address_overrides = { b = "b.example:4" }
)";
  return {common + "name = 'a'\ndata_directory = 'data'\noverlap = 'tiling,early_send'\nscans_per_weight_mask = 1\n",
          common + "name = 'd'\nsupply_limit_bundles_per_s = 2.5\n"};
}

}  // namespace

std::filesystem::path write_input(const std::filesystem::path& path, std::string_view contents) {
  std::ofstream(path) << contents;
  return path;
}

std::string create_cluster_file() {
  std::string text = R"(format_version = 1
link = { round_trip_ms = 30, bandwidth_mbit_s = 1000, latency_target_s = 3 }
pair_update = { cluster_id = "c", serial_number = 1, party0_signature = "YQ==" }
[[pairs]]
id = 7
party0 = { name = "a", organisation = "first", address = "a.example:1" }
party1 = { name = "b", organisation = "second", address = "[::1]:2" }
[[dealers]]
name = "d"
organisation = "third"
address = "d.example:3"
region = "party1"
)";
  for (const std::string name : {"first", "second", "third"}) {
    text += fmt::format("[[organisations]]\nname = '{}'\nroles = ['{}']\nca_certificate = '''{}'''\n", name,
                        name == "third" ? "dealer" : "server",
                        identity::encode_certificates(identity::Credentials::create_authority(name).get_chain()));
  }
  return text;
}

void add_file_targets(Targets& targets) {
  add_gateway_targets(targets);
  add_model_targets(targets);
  targets["cluster_config"] = {
      [](std::string_view input) { std::ignore = config::load_cluster_config(write_input("input.toml", input)); },
      [] { return std::vector{create_cluster_file()}; }};
  targets["node_config"] = {[](std::string_view input) {
                              static const auto cluster_path = write_input("cluster.toml", create_cluster_file());
                              std::ignore = config::load_server_config(write_input("input.toml", input));
                              std::ignore = config::load_dealer_config("input.toml");
                            },
                            create_node_files};
  targets["trace"] = {[](std::string_view input) { std::ignore = cli::parse_trace(input); },
                      [] {
                        return std::vector<std::string>{R"({"time_s": 0.5, "hospital": 3, "scan_index": 7, "model": "a"}
{"time_s": 0, "hospital": 39, "scan_index": 4294967295, "model": "b"})"};
                      }};
  targets["image"] = {[](std::string_view input) {
    const auto windowing = static_cast<imaging::Windowing>(input.size() % 3);
    std::ignore = imaging::preprocess_image(input, {8, 12, 1, imaging::ResizeMode::kCenterCrop, windowing},
                                            /*checks_content=*/input.size() % 2 == 0);
    if (const auto attributes = imaging::read_dicom_attributes(input); attributes.is_ok()) {
      TWINFER_CHECK(*imaging::parse_dicom_attributes(imaging::serialize_dicom_attributes(*attributes)) == *attributes);
      std::ignore = imaging::check_attributes(*attributes, {}, {});
    }
    std::ignore = imaging::parse_dicom_attributes(input);
  }};
  targets["expected_scores"] = {
      [](std::string_view input) {
        std::filesystem::create_directory("scans");
        write_input("scans/a.png", "");
        std::ignore =
            compiler::read_expected_scores(write_input("input.csv", input), "scans", std::vector<std::string>{"x", "y"},
                                           compiler::ScoreKind::kPrediction);
      },
      [] {
        return std::vector<std::string>{"scan,y,x\na.png,0.25,7.5e-1\n", "a;\"25,0%\";0,75\r\n"};
      }};
  targets["onnx"] = {[](std::string_view input) {
    std::ignore = compiler::read_onnx_metadata(write_input("input.onnx", input));
    if (auto graph = compiler::import_onnx_file("input.onnx"); graph.is_ok()) {
      compiler::rewrite_graph(*std::move(graph));
    }
  }};
}

}  // namespace twinfer::fuzz
