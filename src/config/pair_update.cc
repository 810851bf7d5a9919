#include "config/pair_update.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "base/file.h"
#include "config/table_reader.h"
#include "fleet.pb.h"

namespace twinfer::config {
namespace {

constexpr std::string_view kRecordMagic = "twinfer pair update 1\n";
constexpr std::array kSignatureKeys = {"party0_signature", "party1_signature"};

// Omits `is_draining`, which either operator may change alone.
std::string encode_record(const PairUpdate& update, const std::vector<PairEntry>& pairs) {
  wire::PairUpdate message;
  message.set_cluster_id(update.cluster_id);
  message.set_serial_number(update.serial_number);
  for (const PairEntry& pair : pairs) {
    wire::PairUpdate::Pair& entry = *message.add_pairs();
    entry.set_id(pair.id);
    for (const Endpoint& endpoint : pair.servers) {
      wire::PairUpdate::Server& server = *entry.add_servers();
      server.set_name(endpoint.identity.name);
      server.set_address(endpoint.address.to_string());
    }
  }
  return std::string(kRecordMagic) + message.SerializeAsString();
}

Result<std::string> get_operator(const ClusterConfig& cluster, size_t party_index) {
  std::set<std::string> organisations;
  for (const PairEntry& pair : cluster.pairs) {
    organisations.insert(pair.servers[party_index].identity.organisation);
  }
  if (organisations.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "party {} has {} operators; pair updates need exactly one",
                      party_index, organisations.size());
  }
  return *organisations.begin();
}

Status verify_signature(const ClusterConfig& cluster, const wire::SignedPairUpdate& update, int party_index) {
  TWINFER_ASSIGN_OR_RETURN(const std::string expected_signer, get_operator(cluster, party_index));
  if (update.signatures_size() <= party_index || update.signatures(party_index).empty()) {
    return make_error(ErrorCode::kNotFound, "the signature of {} is missing", expected_signer);
  }
  const auto signer = cluster.trust_store.identify_signing_authority(update.record(), update.signatures(party_index));
  if (!signer.is_ok() || *signer != expected_signer) {
    return make_error(ErrorCode::kPermissionDenied, "the signature of {} is invalid: {}", expected_signer,
                      signer.is_ok() ? "it is from " + *signer : signer.get_error().message);
  }
  return {};
}

Status verify_signatures(const ClusterConfig& cluster, const wire::SignedPairUpdate& update) {
  TWINFER_RETURN_IF_ERROR(verify_signature(cluster, update, 0));
  return verify_signature(cluster, update, 1);
}

Result<std::vector<PairEntry>> decode_pairs(const ClusterConfig& cluster, const wire::PairUpdate& update) {
  std::vector<PairEntry> pairs;
  std::set<uint32_t> ids;
  std::set<std::string> names;
  for (const wire::PairUpdate::Pair& entry : update.pairs()) {
    if (entry.servers_size() != 2 || !ids.insert(entry.id()).second) {
      return make_error(ErrorCode::kInvalidArgument, "pair {} is repeated or does not have 2 servers", entry.id());
    }
    PairEntry& pair = pairs.emplace_back(PairEntry{entry.id()});
    for (const int party_index : {0, 1}) {
      const std::string& name = entry.servers(party_index).name();
      TWINFER_RETURN_IF_ERROR(identity::validate_name(name));
      if (!names.insert(name).second || cluster.find_dealer(name) != nullptr) {
        return make_error(ErrorCode::kInvalidArgument, "two nodes have the name {}", name);
      }
      TWINFER_ASSIGN_OR_RETURN(const Address address, Address::parse_text(entry.servers(party_index).address()));
      pair.servers[party_index] = {
          address, {identity::Role::kServer, cluster.pairs.front().servers[party_index].identity.organisation, name}};
    }
  }
  if (pairs.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the update has no pairs");
  }
  return pairs;
}

// Keeps the comments and the order of the other tables.
std::string replace_update_table(const std::string& file_text, const PairUpdate& update,
                                 const wire::SignedPairUpdate& signed_update) {
  std::string text;
  bool is_in_table = false;
  for (const absl::string_view line : absl::StrSplit(file_text, '\n')) {
    if (const auto stripped_line = absl::StripAsciiWhitespace(line); absl::StartsWith(stripped_line, "[")) {
      is_in_table = absl::StartsWith(stripped_line, "[pair_update]");
    }
    if (!is_in_table || absl::StartsWith(line, "#")) {
      text.append(line.data(), line.size()).push_back('\n');
    }
  }
  absl::StripTrailingAsciiWhitespace(&text);
  text += fmt::format("\n\n[pair_update]\ncluster_id = \"{}\"\nserial_number = {}\n", update.cluster_id,
                      update.serial_number);
  for (const int party_index : {0, 1}) {
    if (const std::string& signature = signed_update.signatures(party_index); !signature.empty()) {
      text += fmt::format("{} = \"{}\"\n", kSignatureKeys[party_index], absl::Base64Escape(signature));
    }
  }
  return text;
}

}  // namespace

PairUpdate read_pair_update(TableReader table, const ClusterConfig& cluster) {
  PairUpdate update{.cluster_id = table.read_name("cluster_id")};
  table.read_integer("serial_number", update.serial_number, 0, INT64_MAX);
  wire::SignedPairUpdate signed_update;
  signed_update.set_record(encode_record(update, cluster.pairs));
  for (const char* key : kSignatureKeys) {
    if (std::string* signature = signed_update.add_signatures();
        table.has_key(key) && !absl::Base64Unescape(table.read_string(key), signature)) {
      table.report_error(key, "expected Base64");
    }
  }
  update.signed_update = signed_update.SerializeAsString();
  update.validity = verify_signatures(cluster, signed_update);
  return update;
}

Result<ClusterConfig> sign_pairs(const std::filesystem::path& path, const identity::Credentials& authority,
                                 uint64_t min_serial_number, bool needs_new_serial_number) {
  TWINFER_RETURN_IF_ERROR(authority.check_authority());
  TWINFER_ASSIGN_OR_RETURN(std::string text, read_file(path, kMaxFileBytes));
  TWINFER_ASSIGN_OR_RETURN(ClusterConfig cluster, parse_cluster_config(path, text));
  PairUpdate update = cluster.pair_update;
  wire::SignedPairUpdate signed_update;
  TWINFER_CHECK(signed_update.ParseFromString(update.signed_update));
  if (needs_new_serial_number ||
      (!verify_signature(cluster, signed_update, 0).is_ok() && !verify_signature(cluster, signed_update, 1).is_ok())) {
    if (update.cluster_id.empty()) {
      update.cluster_id = Id<ClusterConfig>::generate(get_system_random()).to_hex();
    }
    update.serial_number = std::max(update.serial_number + 1, min_serial_number);
    signed_update.set_record(encode_record(update, cluster.pairs));
    signed_update.clear_signatures();
    signed_update.add_signatures();
    signed_update.add_signatures();
  }
  const std::string signature = authority.sign_record(signed_update.record());
  TWINFER_ASSIGN_OR_RETURN(const std::string signer,
                           cluster.trust_store.identify_signing_authority(signed_update.record(), signature));
  TWINFER_ASSIGN_OR_RETURN(const std::string first_operator, get_operator(cluster, 0));
  TWINFER_ASSIGN_OR_RETURN(const std::string second_operator, get_operator(cluster, 1));
  if (signer != first_operator && signer != second_operator) {
    return make_error(ErrorCode::kPermissionDenied, "the CA belongs to {}, expected {} or {}", signer, first_operator,
                      second_operator);
  }
  signed_update.set_signatures(signer == first_operator ? 0 : 1, signature);
  text = replace_update_table(text, update, signed_update);
  TWINFER_ASSIGN_OR_RETURN(cluster, parse_cluster_config(path, text));
  TWINFER_RETURN_IF_ERROR(write_file_durably(path, text, 0644));
  return cluster;
}

Result<ClusterConfig> apply_pair_update(const ClusterConfig& cluster, const std::string& signed_update) {
  wire::SignedPairUpdate message;
  wire::PairUpdate update;
  if (!message.ParseFromString(signed_update) || !message.record().starts_with(kRecordMagic) ||
      !update.ParseFromString(message.record().substr(kRecordMagic.size()))) {
    return make_error(ErrorCode::kInvalidArgument, "the pair update is not in format version 1");
  }
  const PairUpdate& current = cluster.pair_update;
  if (current.cluster_id.empty()) {
    return current.validity.get_error();
  }
  if (update.cluster_id() != current.cluster_id) {
    return make_error(ErrorCode::kPermissionDenied, "the update is for another cluster than {}", current.cluster_id);
  }
  if (update.serial_number() <= current.serial_number) {
    return make_error(ErrorCode::kFailedPrecondition, "the update has serial number {}, expected more than {}",
                      update.serial_number(), current.serial_number);
  }
  TWINFER_RETURN_IF_ERROR(verify_signatures(cluster, message));
  ClusterConfig updated = cluster;
  TWINFER_ASSIGN_OR_RETURN(updated.pairs, decode_pairs(cluster, update));
  std::set<identity::Identity> servers;
  for (PairEntry& pair : updated.pairs) {
    for (Endpoint& server : pair.servers) {
      servers.insert(server.identity);
      if (cluster.address_overrides.contains(server.identity.name)) {
        updated.overridden_addresses[server.identity.name] = server.address;
        server.address = cluster.address_overrides.at(server.identity.name);
      }
    }
  }
  updated.trust_store = cluster.trust_store.replace_servers(std::move(servers));
  updated.pair_update = {current.cluster_id, update.serial_number(), signed_update, Status()};
  return updated;
}

}  // namespace twinfer::config
