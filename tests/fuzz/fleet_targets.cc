// The messages of proto/fleet.proto, and others that message_targets.cc does not cause. The input is one message, which
// a production server or client receives.
#include <google/protobuf/stubs/logging.h>

#include "client/client.h"
#include "config/testing/signed_cluster.h"
#include "fuzz/targets.h"
#include "server/testing/pair_harness.h"

namespace twinfer::fuzz {
namespace {

using namespace std::chrono_literals;
using identity::Role;

// With `is_record`, the input follows the record's magic and both operators sign it, so that it passes verification.
void run_pair_update(std::string_view input, bool is_record) {
  const google::protobuf::LogSilencer silencer;
  static const config::testing::SignedClusterFiles files(std::filesystem::absolute("signed_cluster.toml"));
  static config::ClusterConfig cluster = files.sign_as_both_operators();
  cluster.pair_update.cluster_id = "cluster";
  wire::SignedPairUpdate update;
  update.set_record(fmt::format("twinfer pair update 1\n{}", input));
  for (const char* organisation : {"first", "second"}) {
    update.add_signatures(is_record ? files.authorities.at(organisation).sign_record(update.record()) : "");
  }
  const auto updated = config::apply_pair_update(cluster, is_record ? update.SerializeAsString() : std::string(input));
  TWINFER_CHECK(!updated.is_ok() || (is_record && updated->pairs.at(0).servers[1].identity.organisation == "second"));
}

std::string create_update_record() {
  wire::PairUpdate update;
  update.set_cluster_id("cluster");
  update.set_serial_number(2);
  wire::PairUpdate::Pair& pair = *update.add_pairs();
  for (const char* name : {"a", "b"}) {
    wire::PairUpdate::Server& server = *pair.add_servers();
    server.set_name(name);
    server.set_address("a.example:1");
  }
  return update.SerializeAsString();
}

std::string create_signed_update() {
  wire::SignedPairUpdate update;
  update.set_record("twinfer pair update 1\n" + create_update_record());
  update.add_signatures(identity::Credentials::create_authority("first").sign_record(update.record()));
  return update.SerializeAsString();
}

// A header whose length-delimited field `field_number` holds `input`.
std::string wrap_field(int field_number, std::string_view input) {
  google::protobuf::UnknownFieldSet fields;
  fields.AddLengthDelimited(field_number, std::string(input));
  std::string header;
  TWINFER_CHECK(fields.SerializeToString(&header));
  return header;
}

// Sends `header` twice.
void send_to_server(Role role, const std::string& header) {
  const google::protobuf::LogSilencer silencer;
  server::testing::PairHarness harness({.peer_link = {.delay = 1ms}});
  const auto network = harness.get_internet().create_network("sender", {role, "hospital", "sender"});
  std::unique_ptr<transport::Connection> connection;
  network->connect_to(harness.get_endpoint(Party::kLeader), [&](auto result) {
    connection = *std::move(result);
    connection->send_serialized(header, {});
    connection->send_serialized(header, {});
  });
  harness.get_loop().run_for(200ms);
}

void send_servable_versions(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  server::testing::PairHarness harness({.peer_link = {.delay = 1ms}});
  std::map<std::string, int> message_counts;
  harness.get_internet().set_message_observer([&](const auto& sender, const auto& receiver, auto& message) {
    if (receiver.role == Role::kHospital && message_counts[sender.name]++ == 0) {
      message.header = wrap_field(wire::ClientResponse::kServableVersionsFieldNumber, input);
    }
  });
  const identity::testing::FakeSignatureVerifier verifier;
  const auto network = harness.get_internet().create_network("client", {Role::kHospital, "hospital", "client"});
  const auto client = *client::Client::create(harness.get_loop(), *network, harness.get_random(), verifier,
                                              harness.get_cluster().pairs);
  harness.get_loop().run_for(600ms);
  std::ignore = client->get_pair_pool().get_channels().at(0)->list_servable_versions();
}

void merge_usage_page(std::string_view input) {
  const google::protobuf::LogSilencer silencer;
  wire::MonitorResponse response;
  std::ignore = response.ParseFromString(std::string(input));
  usage::CounterSet counters;
  for (const wire::UsageCounter& counter : response.usage().counters()) {
    if (usage::validate_counter(counter).is_ok()) {
      counters.merge_counter(counter);
    }
  }
  TWINFER_CHECK(counters.compute_totals().size() <= counters.get_size());
  static const auto store = *usage::CounterStore::open_file(fmt::format("usage-{}.sqlite", getpid()), 4);
  TWINFER_CHECK(store->merge_counters(counters.list_counters()).is_ok());
}

wire::UsageCounter create_counter() {
  return usage::LocalCounters(wire::UsageCounter::SOURCE_CLIENT)
      .increment_counter({usage::get_current_day(), "hospital", "tiny"}, {});
}

template <typename Message>
auto create_seeds(void (*fill_message)(Message&)) {
  return [fill_message] {
    Message message;
    fill_message(message);
    return std::vector{message.SerializeAsString()};
  };
}

}  // namespace

void add_fleet_targets(Targets& targets) {
  using wire::ClientRequest;
  targets["signed_pair_update"] = {[](std::string_view input) { run_pair_update(input, false); },
                                   [] { return std::vector{create_signed_update()}; }};
  targets["pair_update"] = {[](std::string_view input) { run_pair_update(input, true); },
                            [] { return std::vector{create_update_record()}; }};
  targets["client_description"] = {
      [](std::string_view input) {
        send_to_server(Role::kHospital, wrap_field(ClientRequest::kDescriptionFieldNumber, input));
      },
      create_seeds<wire::ClientDescription>([](auto& message) { message.set_gateway_name("gateway"); })};
  targets["usage_counter"] = {[](std::string_view input) {
                                send_to_server(Role::kHospital,
                                               wrap_field(ClientRequest::kUsageCounterFieldNumber, input));
                              },
                              create_seeds<wire::UsageCounter>([](auto& message) { message = create_counter(); })};
  targets["demands"] = {[](std::string_view input) {
                          send_to_server(Role::kHospital, wrap_field(ClientRequest::kDemandsFieldNumber, input));
                        },
                        create_seeds<wire::Demands>([](auto& message) {
                          message.add_versions()->set_version_id(ModelVersionId().to_bytes());
                        })};
  targets["pending_versions"] = {
      [](std::string_view input) {
        send_to_server(Role::kHospital, wrap_field(ClientRequest::kPendingVersionsFieldNumber, input));
      },
      create_seeds<wire::PendingVersions>([](auto& message) { message.add_version_ids(ModelVersionId().to_bytes()); })};
  targets["servable_versions"] = {send_servable_versions, create_seeds<wire::ServableVersions>([](auto& message) {
                                    message.add_version_ids(ModelVersionId().to_bytes());
                                  })};
  targets["monitor_request"] = {
      [](std::string_view input) { send_to_server(Role::kMonitor, std::string(input)); },
      create_seeds<wire::MonitorRequest>([](auto& message) { message.mutable_usage_query()->set_last_day(1); })};
  targets["monitor_response"] = {merge_usage_page, create_seeds<wire::MonitorResponse>([](auto& message) {
                                   *message.mutable_usage()->add_counters() = create_counter();
                                 })};
}

}  // namespace twinfer::fuzz
