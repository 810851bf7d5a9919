// Cluster files of the operators "first" and "second", a vendor and a dealer, with real CAs and signatures.
#pragma once

#include "base/file.h"
#include "config/pair_update.h"

namespace twinfer::config::testing {

class SignedClusterFiles {
 public:
  explicit SignedClusterFiles(std::filesystem::path path) : path_(std::move(path)) {
    std::string text =
        "[[dealers]]\nname = 'dealer'\norganisation = 'third'\naddress = 'd.example:1'\nregion = 'party0'\n";
    for (const auto& [name, role] : std::map<std::string, std::string>{
             {"first", "server"}, {"second", "server"}, {"third", "dealer"}, {"vendor", "vendor"}}) {
      authorities.emplace(name, identity::Credentials::create_authority(name));
      text += fmt::format("[[organisations]]\nname = '{}'\nroles = ['{}']\nca_certificate = '''{}'''\n", name, role,
                          identity::encode_certificates(authorities.at(name).get_chain()));
    }
    write_text(text);
    add_pair(0);
  }

  std::string read_text() const { return *read_file(path_, SIZE_MAX); }
  void write_text(const std::string& text) const { TWINFER_CHECK(write_file_durably(path_, text).is_ok()); }
  // Its servers are "a<id>" and "b<id>".
  void add_pair(int id) const {
    write_text(read_text() +
               fmt::format("[[pairs]]\nid = {0}\n"
                           "party0 = {{ name = 'a{0}', organisation = 'first', address = 'a.example:{0}' }}\n"
                           "party1 = {{ name = 'b{0}', organisation = 'second', address = 'b.example:{0}' }}\n",
                           id));
  }
  Result<ClusterConfig> sign_as(const std::string& organisation) const {
    return sign_pairs(path_, authorities.at(organisation));
  }
  ClusterConfig sign_as_both_operators() const {
    TWINFER_CHECK(sign_as("second").is_ok());
    return *sign_as("first");
  }

  std::map<std::string, identity::Credentials> authorities;

 private:
  std::filesystem::path path_;
};

}  // namespace twinfer::config::testing
