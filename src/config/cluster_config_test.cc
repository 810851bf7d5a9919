#include "config/cluster_config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "base/file.h"

namespace twinfer::config {
namespace {

using ::testing::HasSubstr;

// Loads a valid file after one replacement.
Result<ClusterConfig> load_edited_file(const std::string& original, const std::string& replacement) {
  std::string text = R"([[pairs]]
party0 = { name = "a", organisation = "first", address = "a.example:1" }
party1 = { name = "b", organisation = "second", address = "[::1]:2" }
)";
  for (const char* name : {"first", "second"}) {
    text += fmt::format("[[organisations]]\nname = '{}'\nroles = ['server']\nca_certificate = '''{}'''\n", name,
                        identity::encode_certificates(identity::Credentials::create_authority(name).get_chain()));
  }
  const std::string path = fmt::format("{}/cluster-{}.toml", ::testing::TempDir(), getpid());
  TWINFER_RETURN_IF_ERROR(write_file_durably(path, absl::StrReplaceAll(text, {{original, replacement}})));
  auto cluster = load_cluster_config(path);
  std::filesystem::remove(path);
  return cluster;
}

TEST(ClusterConfigTest, LoadsAFileWithWindowsLineEndings) {
  EXPECT_EQ(load_edited_file("\n", "\r\n")->pairs.at(0).servers[1].address, (Address{"::1", 2}));
}

TEST(ClusterConfigTest, AClusterIsLocalOnlyIfEveryServerIsListedOnLoopback) {
  ClusterConfig cluster = *load_edited_file("\n", "\n");
  EXPECT_FALSE(is_local_cluster(cluster));
  Endpoint& server = cluster.pairs[0].servers[0];
  const Address listed_address = std::exchange(server.address, {"127.0.0.2", 1});
  EXPECT_TRUE(is_local_cluster(cluster));
  cluster.overridden_addresses[server.identity.name] = listed_address;
  EXPECT_FALSE(is_local_cluster(cluster));
}

TEST(ClusterConfigTest, ErrorsNameTheLineAndKey) {
  for (const auto& [original, replacement, expected] : std::vector<std::array<std::string, 3>>{
           {"\"second\"", "\"first\"", ":3: key 'pairs[0].party1.organisation': first runs both"},
           {"\"second\"", "\"third\"", ":3: key 'pairs[0].party1.organisation': no organisation 'third'"},
           {"\"b\"", "\"a\"", ":3: key 'pairs[0].party1.name': another node"},
           {"example:1", "example:70000", ":2: key 'pairs[0].party0.address'"},
           {"roles", "role", ":6: key 'organisations[0].role': is unknown"},
           {"'server'", "'server', 'hospital'", "roles': an organisation with both the server and the hospital role"},
           {"'server'", "'hospital', 'dealer'", "roles': an organisation with both the dealer and the hospital role"},
           {"roles =", "model_names = ['chest']\nroles =", "key 'organisations[0].model_names': expected"},
           {"['server']", "['server', 'vendor']\nmodel_names = ['chest']", "first and second have the same model name"},
           {"'server'", "'server', 'dealer'", ":6: key 'organisations[0].roles'"}}) {
    EXPECT_THAT(load_edited_file(original, replacement).get_error().message, HasSubstr(expected));
  }
}

TEST(ClusterConfigTest, LoadsAFileWithUnknownKeysAndListsThem) {
  for (const auto& [original, replacement, key] : std::vector<std::array<std::string, 3>>{
           {"[[pairs]]", "later = 1\n[[pairs]]", "later"},
           {"[[pairs]]", "[later]\nvalue = 1\n[[pairs]]", "later"},
           {"[[pairs]]", "[[pairs]]\ndrainng = true", "pairs[0].drainng"},
           {"{ name = \"b\"", "{ zone = 'z', name = \"b\"", "pairs[0].party1.zone"},
           {"name = 'first'", "name = 'first'\nweight = 2", "organisations[0].weight"}}) {
    const Result<ClusterConfig> cluster = load_edited_file(original, replacement);
    ASSERT_TRUE(cluster.is_ok()) << cluster.get_error().message;
    ASSERT_EQ(cluster->unknown_keys.size(), 1);
    EXPECT_THAT(cluster->unknown_keys[0].message, HasSubstr("key '" + key + "': is unknown"));
  }
}

}  // namespace
}  // namespace twinfer::config
