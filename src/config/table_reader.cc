#include "config/table_reader.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include "base/file.h"
#include "config/text_lines.h"

namespace twinfer::config {
namespace {

// Ignores the whitespace that editors and version control change. At 128 bits, nobody can construct two files that
// organisations would confirm as equal.
std::string compute_digest(const std::string& file_text) {
  const std::string text = fmt::format("{}", fmt::join(split_text_lines(file_text), "\n"));
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest.begin(), digest.begin() + 16, ""));
}

Error make_key_error(const std::filesystem::path& path, const toml::node& node, std::string_view prefix,
                     std::string_view key, std::string_view problem) {
  return make_error(ErrorCode::kInvalidArgument, "{}:{}: key '{}{}': {}", path.string(),
                    std::max(node.source().begin.line, 1U), prefix, key, problem);
}

}  // namespace

TableReader::TableReader(std::shared_ptr<Document> document, const toml::table& table, std::string prefix)
    : document_(std::move(document)), table_(&table), prefix_(std::move(prefix)) {
  document_->visited_tables.emplace_back(table_, prefix_);
}

Result<TableReader> TableReader::open_file(const std::filesystem::path& path) {
  TWINFER_ASSIGN_OR_RETURN(const std::string text, read_file(path, kMaxFileBytes));
  return parse_text(path, text);
}

Result<TableReader> TableReader::parse_text(const std::filesystem::path& path, const std::string& text) {
  const auto document = std::make_shared<Document>(Document{path, compute_digest(text)});
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(), error.source().begin.line,
                      error.description());
  }
  TableReader reader(document, document->root, "");
  size_t format_version = kFormatVersion;
  reader.read_integer("format_version", format_version, 1, kFormatVersion);
  TWINFER_RETURN_IF_ERROR(document->status);
  return reader;
}

std::vector<std::string> TableReader::get_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : *table_) {
    keys.emplace_back(key.str());
  }
  return keys;
}

const toml::node* TableReader::visit_key(std::string_view key) {
  const toml::node* node = table_->get(key);
  document_->visited_nodes.insert(node);
  return node;
}

std::string TableReader::read_string(std::string_view key) {
  const toml::node* node = visit_key(key);
  std::string value = node == nullptr ? "" : node->value_or(std::string());
  if (value.empty()) {
    report_error(key, node == nullptr ? "is required" : "expected a non-empty string");
  }
  return value;
}

std::string TableReader::read_text(std::string_view key) {
  const toml::node* node = visit_key(key);
  if (node == nullptr || !node->is_string()) {
    report_error(key, node == nullptr ? "is required" : "expected a string");
    return "";
  }
  return node->as_string()->get();
}

std::vector<std::string> TableReader::read_strings(std::string_view key) {
  const toml::node* node = visit_key(key);
  std::vector<std::string> values;
  if (node == nullptr || !node->is_array() ||
      (!node->as_array()->empty() && !node->is_homogeneous(toml::node_type::string))) {
    report_error(key, "expected an array of strings");
    return values;
  }
  for (const toml::node& element : *node->as_array()) {
    values.push_back(element.as_string()->get());
  }
  return values;
}

std::string TableReader::read_name(std::string_view key) {
  std::string name = read_string(key);
  if (const Status status = identity::validate_name(name); !status.is_ok()) {
    report_error(key, status.get_error().message);
  }
  return name;
}

Address TableReader::read_address(std::string_view key) {
  return get_value_or_report(key, Address::parse_text(read_string(key)));
}

std::filesystem::path TableReader::read_path(std::string_view key) {
  return document_->path.parent_path() / read_string(key);
}

identity::CredentialFiles TableReader::read_credential_files() {
  return {read_path("certificate"), read_path("private_key")};
}

void TableReader::read_integer(std::string_view key, size_t& value, size_t minimum, size_t maximum) {
  if (const toml::node* node = visit_key(key)) {
    const int64_t number = node->value_exact<int64_t>().value_or(-1);
    if (std::cmp_less(number, minimum) || std::cmp_greater(number, maximum)) {
      report_error(key, fmt::format("expected an integer from {} to {}, without quotes", minimum, maximum));
    } else {
      value = number;
    }
  }
}

void TableReader::read_boolean(std::string_view key, bool& value) {
  if (const toml::node* node = visit_key(key); node != nullptr && node->is_boolean()) {
    value = node->as_boolean()->get();
  } else if (node != nullptr) {
    report_error(key, "expected true or false");
  }
}

void TableReader::read_number(std::string_view key, double& value, double minimum, double maximum) {
  if (const toml::node* node = visit_key(key)) {
    if (const auto number = node->value<double>(); number && *number >= minimum && *number <= maximum) {
      value = *number;
    } else {
      report_error(key, fmt::format("expected a number from {} to {}", minimum, maximum));
    }
  }
}

void TableReader::read_seconds(std::string_view key, Duration& value) {
  if (has_key(key)) {
    double seconds = 0;
    read_number(key, seconds, 0.001, 86400);
    value = from_seconds(seconds);
  }
}

void TableReader::read_mebibytes(std::string_view key, size_t& byte_count) {
  size_t mebibyte_count = byte_count >> 20;
  read_integer(key, mebibyte_count, 1, 1 << 24);
  byte_count = mebibyte_count << 20;
}

TableReader TableReader::read_table(std::string_view key) {
  static const toml::table kEmptyTable;
  const toml::node* node = visit_key(key);
  const toml::table* table = node == nullptr ? nullptr : node->as_table();
  if (node != nullptr && table == nullptr) {
    report_error(key, "expected a table");
  }
  return {document_, table == nullptr ? kEmptyTable : *table, fmt::format("{}{}.", prefix_, key)};
}

std::vector<TableReader> TableReader::read_tables(std::string_view key) {
  std::vector<TableReader> readers;
  const toml::node* node = visit_key(key);
  if (node != nullptr && node->is_array_of_tables()) {
    for (const toml::node& element : *node->as_array()) {
      readers.push_back({document_, *element.as_table(), fmt::format("{}{}[{}].", prefix_, key, readers.size())});
    }
  } else if (node != nullptr && !(node->is_array() && node->as_array()->empty())) {
    report_error(key, fmt::format("expected [[{}]] tables", key));
  }
  return readers;
}

void TableReader::report_error(std::string_view key, std::string_view problem) {
  if (document_->status.is_ok()) {
    document_->status =
        make_key_error(document_->path, has_key(key) ? *table_->get(key) : *table_, prefix_, key, problem);
  }
}

std::vector<Error> TableReader::list_unknown_keys(std::string_view substring, std::string_view table_prefix) const {
  std::vector<Error> errors;
  for (const auto& [table, prefix] : document_->visited_tables) {
    for (const auto& [key, node] : *table) {
      if (!document_->visited_nodes.contains(&node) && prefix.starts_with(table_prefix) &&
          absl::AsciiStrToLower(std::string(key.str())).find(substring) != std::string::npos) {
        errors.push_back(make_key_error(document_->path, node, prefix, key.str(), "is unknown"));
      }
    }
  }
  return errors;
}

Status TableReader::finish_reading() const {
  const std::vector<Error> unknown_keys = list_unknown_keys();
  return unknown_keys.empty() ? document_->status : unknown_keys.front();
}

}  // namespace twinfer::config
