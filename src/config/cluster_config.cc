#include "config/cluster_config.h"

#include <map>

#include "base/file.h"
#include "config/link_table.h"
#include "config/pair_update.h"
#include "config/table_reader.h"

namespace twinfer::config {
namespace {

using identity::Role;

class ClusterParser {
 public:
  explicit ClusterParser(TableReader root) : root_(std::move(root)) {}

  Result<ClusterConfig> parse_file() {
    for (TableReader& table : root_.read_tables("organisations")) {
      parse_organisation(table);
    }
    for (TableReader& table : root_.read_tables("pairs")) {
      parse_pair(table);
    }
    if (cluster_.pairs.empty()) {
      root_.report_error("pairs", "the cluster needs at least one pair");
    }
    for (TableReader& table : root_.read_tables("dealers")) {
      parse_dealer(table);
    }
    TableReader link = root_.read_table("link");
    cluster_.link = read_link_profile(link);
    if (root_.has_key("vendor_credentials")) {
      cluster_.vendor_credentials = root_.read_table("vendor_credentials").read_credential_files();
    }
    if (root_.has_key("monitor_credentials")) {
      cluster_.monitor_credentials = root_.read_table("monitor_credentials").read_credential_files();
    }
    for (TableReader& table : root_.read_tables("hospital_credentials")) {
      cluster_.hospital_credentials.push_back(table.read_credential_files());
    }
    cluster_.trust_store =
        root_.get_value_or_report("organisations", identity::TrustStore::create_store(organisations_, nodes_));
    if (root_.has_key("pair_update")) {
      cluster_.pair_update = read_pair_update(root_.read_table("pair_update"), cluster_);
    }
    cluster_.unknown_keys = root_.list_unknown_keys();
    if (const Status status = root_.get_status(); !status.is_ok()) {
      // A misspelt key often explains a missing one.
      return cluster_.unknown_keys.empty() ? status.get_error()
                                           : add_context(status.get_error(), cluster_.unknown_keys.front().message);
    }
    // A misspelt or misplaced `revoked_serial_numbers` still has one of its words.
    for (const char* word : {"revo", "serial"}) {
      if (const std::vector<Error> errors = root_.list_unknown_keys(word); !errors.empty()) {
        return make_error(ErrorCode::kInvalidArgument,
                          "{}, and may be meant as a revocation, which needs the key revoked_serial_numbers in a table "
                          "[[organisations]]",
                          errors.front().message);
      }
    }
    cluster_.digest = root_.get_digest();
    return std::move(cluster_);
  }

 private:
  const identity::Organisation* find_organisation(const std::string& name) const {
    const auto position = std::ranges::find(organisations_, name, &identity::Organisation::name);
    return position == organisations_.end() ? nullptr : &*position;
  }

  void parse_organisation(TableReader& table) {
    identity::Organisation organisation{table.read_name("name")};
    if (find_organisation(organisation.name) != nullptr) {
      table.report_error("name", "another organisation has this name");
    }
    for (const std::string& role_name : table.read_strings("roles")) {
      organisation.roles.insert(table.get_value_or_report("roles", identity::parse_role(role_name)));
    }
    if (organisation.roles.contains(Role::kServer) && organisation.roles.contains(Role::kDealer)) {
      table.report_error("roles", "an organisation that runs both servers and dealers could learn scans and weights");
    }
    for (const Role role : {Role::kServer, Role::kDealer}) {
      if (organisation.roles.contains(role) && organisation.roles.contains(Role::kHospital)) {
        table.report_error("roles", fmt::format("an organisation with both the {} and the hospital role could learn "
                                                "weights from the scores of its own scans",
                                                identity::get_role_name(role)));
      }
    }
    if (const char* key = "model_names"; table.has_key(key)) {
      for (const std::string& name : table.read_strings(key)) {
        if (!identity::validate_name(name).is_ok() || !organisation.roles.contains(Role::kVendor)) {
          table.report_error(key, "expected valid model names, of an organisation with the vendor role");
        }
        organisation.model_names.insert(name);
      }
    }
    organisation.ca_certificates = table.read_string("ca_certificate");
    table.get_value_or_report("ca_certificate", identity::parse_certificates(organisation.ca_certificates));
    if (const char* key = "revoked_serial_numbers"; table.has_key(key)) {
      for (const std::string& text : table.read_strings(key)) {
        organisation.revoked_serial_numbers.insert(table.get_value_or_report(key, identity::parse_serial_number(text)));
      }
    }
    if (const char* key = "revokes_listed_ca"; table.has_key(key)) {
      table.read_boolean(key, organisation.revokes_listed_ca.emplace());
    }
    organisations_.push_back(std::move(organisation));
  }

  Endpoint parse_node(TableReader& table, Role role) {
    Endpoint node{table.read_address("address"), {role, table.read_name("organisation"), table.read_name("name")}};
    const identity::Organisation* organisation = find_organisation(node.identity.organisation);
    if (organisation == nullptr || !organisation->roles.contains(role)) {
      table.report_error("organisation", fmt::format("no organisation '{}' has the role {}", node.identity.organisation,
                                                     identity::get_role_name(role)));
    }
    if (!node_names_.insert(node.identity.name).second) {
      table.report_error("name", "another node has this name");
    }
    nodes_.insert(node.identity);
    return node;
  }

  void parse_pair(TableReader& table) {
    size_t id = cluster_.pairs.size();
    table.read_integer("id", id, 0, UINT32_MAX);
    if (std::ranges::count(cluster_.pairs, id, &PairEntry::id) != 0) {
      table.report_error("id", fmt::format("another pair has the id {}", id));
    }
    PairEntry& pair = cluster_.pairs.emplace_back(PairEntry{static_cast<uint32_t>(id)});
    table.read_boolean("draining", pair.is_draining);
    if (table.has_key("failure_domain")) {
      pair.failure_domain = table.read_string("failure_domain");
    }
    for (const size_t party_index : {0, 1}) {
      const std::string key = fmt::format("party{}", party_index);
      if (!table.has_key(key)) {
        table.report_error(key, "is required");
      }
      TableReader server = table.read_table(key);
      pair.servers[party_index] = parse_node(server, Role::kServer);
      const std::string& organisation = pair.servers[party_index].identity.organisation;
      if (operator_parties_.emplace(organisation, party_index).first->second != party_index) {
        server.report_error(
            "organisation",
            fmt::format("{} runs both a party 0 and a party 1, so it would hold both shares", organisation));
      }
    }
  }

  void parse_dealer(TableReader& table) {
    const Endpoint endpoint = parse_node(table, Role::kDealer);
    const std::string region = table.read_string("region");
    if (region != "party0" && region != "party1") {
      table.report_error("region", R"(expected "party0" or "party1")");
    }
    cluster_.dealers.push_back({endpoint, region == "party0" ? Party::kLeader : Party::kFollower});
    table.read_boolean("draining", cluster_.dealers.back().is_draining);
  }

  TableReader root_;
  ClusterConfig cluster_;
  std::vector<identity::Organisation> organisations_;
  std::set<identity::Identity> nodes_;
  std::set<std::string> node_names_;
  std::map<std::string, size_t> operator_parties_;
};

}  // namespace

std::optional<ServerLocation> ClusterConfig::find_server(std::string_view name) const {
  for (size_t pair_index = 0; pair_index < pairs.size(); ++pair_index) {
    for (const Party party : {Party::kLeader, Party::kFollower}) {
      if (pairs[pair_index].servers[get_party_index(party)].identity.name == name) {
        return ServerLocation{pair_index, party};
      }
    }
  }
  return std::nullopt;
}

const DealerEntry* ClusterConfig::find_dealer(std::string_view name) const {
  const auto position = std::find_if(dealers.begin(), dealers.end(),
                                     [&](const DealerEntry& dealer) { return dealer.endpoint.identity.name == name; });
  return position == dealers.end() ? nullptr : &*position;
}

bool is_local_cluster(const ClusterConfig& cluster) {
  const auto is_local_server = [&](const Endpoint& server) {
    const auto listed = cluster.overridden_addresses.find(server.identity.name);
    return is_loopback_host(server.address.host) &&
           (listed == cluster.overridden_addresses.end() || is_loopback_host(listed->second.host));
  };
  return std::ranges::all_of(cluster.pairs,
                             [&](const PairEntry& pair) { return std::ranges::all_of(pair.servers, is_local_server); });
}

Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxFileBytes));
  return parse_cluster_config(path, text);
}

Result<ClusterConfig> parse_cluster_config(const std::filesystem::path& path, const std::string& text) {
  TWINFER_ASSIGN_OR_RETURN(TableReader root, TableReader::parse_text(path, text));
  return ClusterParser(std::move(root)).parse_file();
}

}  // namespace twinfer::config
