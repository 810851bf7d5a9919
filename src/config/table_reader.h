// Typed reading of a TOML file. The first error is kept, and names the file, the line and the key. A key that is never
// read is an error.
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "config/endpoint.h"
#include "identity/credentials.h"

namespace twinfer::config {

constexpr size_t kFormatVersion = 1;
constexpr size_t kMaxFileBytes = 16 << 20;

class TableReader {
 public:
  static Result<TableReader> open_file(const std::filesystem::path& path);
  // `text` stands for the contents of `path`.
  static Result<TableReader> parse_text(const std::filesystem::path& path, const std::string& text);

  const std::filesystem::path& get_path() const { return document_->path; }
  // The first 16 hexadecimal digits of the file's SHA-256.
  const std::string& get_digest() const { return document_->digest; }

  bool has_key(std::string_view key) const { return table_->contains(key); }
  std::vector<std::string> get_keys() const;

  // Required keys. After an error the result is empty.
  std::string read_string(std::string_view key);
  std::string read_text(std::string_view key);                  // The string may be empty.
  std::vector<std::string> read_strings(std::string_view key);  // The array may be empty.
  std::string read_name(std::string_view key);
  Address read_address(std::string_view key);
  // A relative path starts at the file's directory.
  std::filesystem::path read_path(std::string_view key);
  // The keys `certificate` and `private_key`.
  identity::CredentialFiles read_credential_files();

  // Optional keys. `value` holds the default. The bounds are inclusive.
  void read_integer(std::string_view key, size_t& value, size_t minimum, size_t maximum);
  void read_boolean(std::string_view key, bool& value);
  void read_number(std::string_view key, double& value, double minimum, double maximum);
  void read_seconds(std::string_view key, Duration& value);
  void read_mebibytes(std::string_view key, size_t& byte_count);
  // An absent key gives an empty table, or no tables. So does an empty array.
  TableReader read_table(std::string_view key);
  std::vector<TableReader> read_tables(std::string_view key);

  void report_error(std::string_view key, std::string_view problem);
  // Reports a failed `result` under `key`, and then returns a default value.
  template <typename T>
  T get_value_or_report(std::string_view key, Result<T> result) {
    if (!result.is_ok()) {
      report_error(key, result.get_error().message);
      return {};
    }
    return *std::move(result);
  }
  // Call after reading the whole file. An unknown key is reported first, since it often explains a missing one.
  Status finish_reading() const;
  // One error for each key that has not been read, and that contains `substring` when converted to lower case. Only in
  // the tables whose names start with `table_prefix`.
  std::vector<Error> list_unknown_keys(std::string_view substring = "", std::string_view table_prefix = "") const;
  // The first error, for a caller that reads only some keys.
  Status get_status() const { return document_->status; }

 private:
  struct Document {
    std::filesystem::path path;
    std::string digest;
    toml::table root;
    std::set<const toml::node*> visited_nodes;
    std::vector<std::pair<const toml::table*, std::string>> visited_tables;  // With their key prefixes.
    Status status;
  };

  TableReader(std::shared_ptr<Document> document, const toml::table& table, std::string prefix);
  const toml::node* visit_key(std::string_view key);

  std::shared_ptr<Document> document_;
  const toml::table* table_;
  std::string prefix_;
};

}  // namespace twinfer::config
