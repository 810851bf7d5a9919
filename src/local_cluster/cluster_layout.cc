#include "local_cluster/cluster_layout.h"

#include <absl/strings/ascii.h>
#include <sched.h>
#include <toml++/toml.h>

#include <sstream>

#include "base/file.h"
#include "config/node_config.h"
#include "gateway/spool/spool_key.h"

namespace twinfer::local_cluster {
namespace {

using identity::Credentials;
using identity::Role;

constexpr size_t kHospitalCount = 40;
// What a pair without dealers needs for ResNet-18. A limit reserves nothing, so many servers with a small model still
// fit.
constexpr size_t kMinServerMemoryBytes = size_t{1536} << 20;

std::string format_address(uint16_t port) { return fmt::format("127.0.0.1:{}", port); }
std::string format_server_name(size_t pair, int party) { return fmt::format("pair{}-party{}", pair, party); }

Status write_table(const std::filesystem::path& path, const toml::table& table) {
  std::ostringstream text;
  text << table << '\n';
  return write_file_durably(path, text.str());
}

// A dotted key selects a nested table. A value that is not valid TOML is a string.
void apply_settings(const std::vector<std::string>& settings, toml::table& file) {
  for (const std::string& setting : settings) {
    std::string key(absl::StripAsciiWhitespace(setting.substr(0, setting.find('='))));
    const std::string value = setting.substr(setting.find('=') + 1);
    toml::table* table = &file;
    for (size_t dot = 0; (dot = key.find('.')) != std::string::npos; key.erase(0, dot + 1)) {
      const std::string name = key.substr(0, dot);
      if (!(*table)[name].is_table()) {
        table->insert_or_assign(name, toml::table());
      }
      table = (*table)[name].as_table();
    }
    try {
      table->insert_or_assign(key, toml::parse("value=" + value).at("value"));
    } catch (const toml::parse_error&) {
      table->insert_or_assign(key, value);
    }
  }
}

Status assign_cores(const ClusterOptions& options, std::vector<LocalProcess>& processes) {
  cpu_set_t mask;
  TWINFER_CHECK(sched_getaffinity(0, sizeof(mask), &mask) == 0);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) {
      cores.push_back(core);
    }
  }
  const size_t pinned_count = 2 * options.pair_count * options.server_core_count +
                              options.dealer_count * options.dealer_core_count +
                              options.gateway_count * options.gateway_core_count;
  if (pinned_count > cores.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--server-cores, --dealer-cores and --gateway-cores need {} cores, but {} are available",
                      pinned_count, cores.size());
  }
  auto next_core = cores.begin();
  for (LocalProcess& process : processes) {
    const size_t count = process.role == "server"    ? options.server_core_count
                         : process.role == "dealer"  ? options.dealer_core_count
                         : process.role == "gateway" ? options.gateway_core_count
                                                     : 0;
    if (count > 0) {
      process.cores.assign(next_core, next_core + count);
      next_core += count;
    } else {
      process.cores.assign(cores.begin() + pinned_count % cores.size(), cores.end());
    }
  }
  return {};
}

class LayoutWriter {
 public:
  LayoutWriter(const std::filesystem::path& directory, const ClusterOptions& options, PortReservations& ports)
      : cluster_{directory}, options_(options), ports_(ports) {}

  Result<LocalCluster> write_layout() {
    std::filesystem::create_directories(cluster_.directory / "credentials");
    toml::array dealers;
    toml::array pairs;
    toml::array hospitals;
    for (size_t index = 0; index < options_.dealer_count; ++index) {
      TWINFER_ASSIGN_OR_RETURN(toml::table entry, add_dealer(index, std::nullopt));
      dealers.push_back(std::move(entry));
    }
    for (size_t pair = 0; pair < options_.pair_count; ++pair) {
      TWINFER_ASSIGN_OR_RETURN(toml::table entry, add_pair(static_cast<int>(pair)));
      pairs.push_back(std::move(entry));
    }
    for (size_t index = 0; index < kHospitalCount; ++index) {
      const std::string name = fmt::format("hospital{}", index);
      TWINFER_ASSIGN_OR_RETURN(toml::table files, issue_credentials(name, Role::kHospital, name, "credentials/"));
      hospitals.push_back(std::move(files));
    }
    for (size_t index = 0; index < options_.gateway_count; ++index) {
      TWINFER_RETURN_IF_ERROR(add_gateway(index));
    }
    TWINFER_ASSIGN_OR_RETURN(toml::table vendor, issue_credentials("vendor", Role::kVendor, "vendor", "credentials/"));
    TWINFER_ASSIGN_OR_RETURN(toml::table monitor,
                             issue_credentials("monitor", Role::kMonitor, "monitor", "credentials/"));
    toml::table file{
        {"format_version", 1},          {"organisations", organisations_}, {"pairs", pairs},
        {"vendor_credentials", vendor}, {"monitor_credentials", monitor},  {"hospital_credentials", hospitals}};
    // What the shaper does not emulate keeps its default, so that such a cluster runs the usual gates.
    const LinkProfile link;
    file.insert("link",
                toml::table{{"round_trip_ms", options_.round_trip_ms > 0 ? options_.round_trip_ms : link.round_trip_ms},
                            {"bandwidth_mbit_s",
                             options_.bandwidth_mbit_s > 0 ? options_.bandwidth_mbit_s : link.bandwidth_mbit_s}});
    if (!dealers.empty()) {
      file.insert("dealers", dealers);
    }
    TWINFER_RETURN_IF_ERROR(write_table(cluster_.directory / "cluster.toml", file));
    TWINFER_RETURN_IF_ERROR(assign_cores(options_, cluster_.processes));
    return cluster_;
  }

  Result<LocalProcess> append_dealer(size_t index, std::optional<int> region) {
    const std::filesystem::path path = cluster_.directory / "cluster.toml";
    TWINFER_RETURN_IF_ERROR(config::load_cluster_config(path));
    toml::table file = toml::parse_file(path.native());
    TWINFER_ASSIGN_OR_RETURN(toml::table entry, add_dealer(index, region));
    const std::filesystem::path node_path = cluster_.processes.back().arguments.back();
    const toml::table original_file = file;
    file.emplace<toml::array>("dealers").first->second.as_array()->push_back(std::move(entry));
    TWINFER_RETURN_IF_ERROR(write_table(path, file));
    if (const auto dealer = config::load_dealer_config(node_path); !dealer.is_ok()) {
      TWINFER_RETURN_IF_ERROR(write_table(path, original_file));
      return dealer.get_error();
    }
    return cluster_.processes.back();
  }

 private:
  identity::CredentialFiles get_files(const std::string& name) const {
    return {cluster_.directory / "credentials" / (name + ".crt"), cluster_.directory / "credentials" / (name + ".key")};
  }

  // Returns the configuration keys for the files, with `path_prefix` before their names.
  Result<toml::table> issue_credentials(const std::string& organisation, Role role, const std::string& name,
                                        const std::string& path_prefix) {
    if (!authorities_.contains(organisation)) {
      const auto files = get_files(organisation + "-ca");
      if (!std::filesystem::exists(files.certificate)) {
        TWINFER_RETURN_IF_ERROR(Credentials::create_authority(organisation).save_files(files));
      }
      TWINFER_ASSIGN_OR_RETURN(const Credentials authority, Credentials::load_files(files));
      authorities_.emplace(organisation, authority);
      organisations_.push_back(toml::table{{"name", organisation},
                                           {"roles", toml::array{identity::get_role_name(role)}},
                                           {"ca_certificate", identity::encode_certificates(authority.get_chain())}});
    }
    TWINFER_RETURN_IF_ERROR(authorities_.at(organisation).issue_credentials(role, name).save_files(get_files(name)));
    return toml::table{{"certificate", path_prefix + name + ".crt"}, {"private_key", path_prefix + name + ".key"}};
  }

  uint16_t get_listen_port(const std::string& name) {
    uint16_t& port = listen_ports_[name];
    return port = port == 0 ? ports_.reserve_port() : port;
  }

  // Returns the address that replaces each target's.
  toml::table add_shaper(LocalProcess shaper, const std::vector<std::string>& targets, double round_trip_ms,
                         double jitter_ms, double bandwidth_mbit_s) {
    toml::table addresses;
    if (targets.empty() || (round_trip_ms == 0 && jitter_ms == 0 && bandwidth_mbit_s == 0)) {
      return addresses;
    }
    shaper.arguments = {"shaper", fmt::format("--round-trip-ms={}", round_trip_ms),
                        fmt::format("--jitter-ms={}", jitter_ms),
                        fmt::format("--bandwidth-mbit-s={}", bandwidth_mbit_s)};
    for (const std::string& target : targets) {
      const uint16_t port = ports_.reserve_port();
      shaper.arguments.push_back(fmt::format("--route={}:{}", port, get_listen_port(target)));
      addresses.insert(target, format_address(port));
    }
    std::filesystem::create_directories(cluster_.directory / "nodes" / shaper.name);
    cluster_.processes.push_back(std::move(shaper));
    return addresses;
  }

  Result<toml::table> add_dealer(size_t index, std::optional<int> region) {
    // The first dealer loads the follower, not the leader.
    const int party = region.value_or(static_cast<int>((index + 1) % 2));
    TWINFER_ASSIGN_OR_RETURN(toml::table entry, add_node({fmt::format("dealer{}", index), "dealer", -1, party}, {}));
    entry.insert("region", fmt::format("party{}", party));
    return entry;
  }

  // The leader opens the connections of a pair, and servers open those to dealers.
  Result<toml::table> add_pair(int pair) {
    std::vector<std::string> dealer_names;
    dealer_names.reserve(options_.dealer_count);
    for (size_t index = 0; index < options_.dealer_count; ++index) {
      dealer_names.push_back(fmt::format("dealer{}", index));
    }
    toml::table entry{{"id", pair}};
    for (const int party : {0, 1}) {
      const std::string name = format_server_name(pair, party);
      toml::table overrides = add_shaper({name + "-dealer-shaper", "shaper", pair, party}, dealer_names, 0, 0,
                                         options_.dealer_bandwidth_mbit_s);
      if (party == 0) {
        const toml::table partner =
            add_shaper({fmt::format("pair{}-shaper", pair), "shaper", pair}, {format_server_name(pair, 1)},
                       options_.round_trip_ms, options_.jitter_ms, options_.bandwidth_mbit_s);
        overrides.insert(partner.begin(), partner.end());
      }
      TWINFER_ASSIGN_OR_RETURN(toml::table server, add_node({name, "server", pair, party}, overrides));
      entry.insert(fmt::format("party{}", party), std::move(server));
    }
    return entry;
  }

  // Gateway N belongs to hospital N.
  Status add_gateway(size_t index) {
    LocalProcess node{fmt::format("gateway{}", index), "gateway"};
    node.http_port = get_listen_port(node.name);
    // The default AE titles of DCMTK's tools and of Orthanc.
    const toml::table dicom{{"listen_address", format_address(ports_.reserve_port())},
                            {"ae_title", "TWINFER"},
                            {"calling_ae_titles", toml::array{"ECHOSCU", "STORESCU", "DCMSEND", "ORTHANC"}}};
    const toml::table http{{"administrators", toml::array{"anonymous"}}};
    toml::table file{{"default_model", "chest"}, {"dicom", dicom}, {"http", http}};
    apply_settings(options_.gateway_settings, file);
    if (toml::table* keys = file["dicom"].as_table(); keys != nullptr && !keys->contains("reports")) {
      keys->insert("allow_no_reports", true);
    }
    if (file.contains("database_url") && !file.contains("spool_key_file")) {
      const std::filesystem::path key_file = cluster_.directory / "credentials" / "spool.key";
      if (!std::filesystem::exists(key_file)) {
        TWINFER_RETURN_IF_ERROR(gateway::SpoolKey::create_file(key_file));
      }
      file.insert("spool_key_file", "../../credentials/spool.key");
    }
    const auto dicom_address = config::Address::parse_text(file["dicom"]["listen_address"].value_or(""));
    node.dicom_port = dicom_address.is_ok() ? dicom_address->port : 0;  // The gateway reports an invalid address.
    node.ae_title = file["dicom"]["ae_title"].value_or("");
    return write_node_file(std::move(node), fmt::format("hospital{}", index % kHospitalCount), Role::kHospital,
                           std::move(file), options_.gateway_settings);
  }

  // Returns the server's or dealer's entry in the cluster file.
  Result<toml::table> add_node(const LocalProcess& node, const toml::table& address_overrides) {
    const bool is_server = node.role == "server";
    const std::string organisation = is_server ? fmt::format("operator{}", node.party) : "dealer-operator";
    toml::table file{{"address_overrides", address_overrides}};
    const size_t byte_count = std::max(config::get_default_server_memory_bytes() / (2 * options_.pair_count),
                                       is_server ? kMinServerMemoryBytes : config::NodeConfig().memory_limit_bytes);
    file.insert("memory_limit_mib", static_cast<int64_t>(byte_count >> 20));
    TWINFER_RETURN_IF_ERROR(write_node_file(node, organisation, is_server ? Role::kServer : Role::kDealer,
                                            std::move(file),
                                            is_server ? options_.server_settings : options_.dealer_settings));
    return toml::table{
        {"name", node.name}, {"organisation", organisation}, {"address", format_address(get_listen_port(node.name))}};
  }

  // `file` holds the keys that are particular to the role.
  Status write_node_file(LocalProcess node, const std::string& organisation, Role role, toml::table file,
                         const std::vector<std::string>& settings) {
    const std::filesystem::path directory = cluster_.directory / "nodes" / node.name;
    node.metrics_port = ports_.reserve_port();
    node.arguments = {node.role, "--config", directory / "node.toml"};
    TWINFER_ASSIGN_OR_RETURN(const toml::table credentials,
                             issue_credentials(organisation, role, node.name, "../../credentials/"));
    file.insert(credentials.begin(), credentials.end());
    file.insert("format_version", 1);
    file.insert("name", node.name);
    file.insert("listen_address", format_address(get_listen_port(node.name)));
    file.insert("metrics_address", format_address(node.metrics_port));
    file.insert("cluster_file", "../../cluster.toml");
    if (role != Role::kDealer) {
      node.data_directory = directory / "data";
      file.insert("data_directory", "data");
    }
    apply_settings(settings, file);
    std::filesystem::create_directories(role != Role::kDealer ? directory / "data" : directory);
    TWINFER_RETURN_IF_ERROR(write_table(directory / "node.toml", file));
    cluster_.processes.push_back(std::move(node));
    return {};
  }

  LocalCluster cluster_;
  const ClusterOptions& options_;
  PortReservations& ports_;
  std::map<std::string, Credentials> authorities_;
  std::map<std::string, uint16_t> listen_ports_;
  toml::array organisations_;
};

}  // namespace

uint16_t PortReservations::reserve_port() {
  auto& socket = sockets_.emplace_back(context_, asio::ip::tcp::v4());
  socket.set_option(asio::socket_base::reuse_address(true));
  socket.bind({asio::ip::address_v4::loopback(), 0});
  return socket.local_endpoint().port();
}

std::vector<int> PortReservations::get_descriptors() {
  std::vector<int> descriptors(sockets_.size());
  std::ranges::transform(sockets_, descriptors.begin(), [](auto& socket) { return socket.native_handle(); });
  return descriptors;
}

Status write_dealer_layout(LocalCluster& cluster, std::optional<int> region, const std::vector<std::string>& settings,
                           PortReservations& ports) {
  const auto is_dealer_shaper = [](const LocalProcess& process) { return process.name.ends_with("-dealer-shaper"); };
  if (std::ranges::any_of(cluster.processes, is_dealer_shaper)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster runs with --dealer-bandwidth-mbit-s, which would not cap an added dealer");
  }
  const ClusterOptions options{.dealer_settings = settings};
  const size_t index = std::ranges::count(cluster.processes, "dealer", &LocalProcess::role);
  if (index == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the cluster has no dealers; start one with --dealers to use them");
  }
  try {
    TWINFER_ASSIGN_OR_RETURN(
        LocalProcess dealer,
        LayoutWriter(std::filesystem::absolute(cluster.directory), options, ports).append_dealer(index, region));
    cluster.processes.push_back(std::move(dealer));
  } catch (const std::runtime_error& error) {
    return make_error(ErrorCode::kIoFailure, "cannot add a dealer in {}: {}", cluster.directory.string(), error.what());
  }
  return {};
}

Result<LocalCluster> write_cluster_layout(const std::filesystem::path& directory, const ClusterOptions& options,
                                          PortReservations& ports) {
  try {
    return LayoutWriter(std::filesystem::absolute(directory), options, ports).write_layout();
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIoFailure, "cannot create the cluster in {}: {}", directory.string(), error.what());
  }
}

}  // namespace twinfer::local_cluster
