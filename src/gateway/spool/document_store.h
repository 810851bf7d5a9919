// Small values that all gateways of a spool share, such as signed lifecycle records and canary verdicts.
#pragma once

#include <map>

#include "gateway/spool/spool_database.h"

namespace twinfer::gateway {

// See tombstone_store.h. DocumentStore::copy_documents() omits this kind, since each spool numbers its own.
inline constexpr std::string_view kTombstoneDocumentKind = "tombstones";

// The events after which a spool may lack documents, in this spool or in one whose documents it has copied. Each field
// is empty before the first such event, and differs for each.
struct RestoreMark {
  std::string restore;
  std::string downtime;  // Above `max_spool_downtime_s`, which may be the age of a snapshot.

  bool operator==(const RestoreMark&) const = default;
};

using DocumentComparison = bool (*)(std::string_view key, const std::string& value, const std::string& own_value);

// Thread-safe. Every method blocks on the database. The last write of a key wins. Values are encrypted, and `kind` and
// `key` are not.
class DocumentStore {
 public:
  explicit DocumentStore(SpoolDatabase& database) : database_(database) {}

  // By key. Omits a damaged value.
  Result<std::map<std::string, std::string>> list_documents(std::string_view kind);
  Status put_document(std::string_view kind, std::string_view key, std::string_view value);
  // Puts `changes`, and then lists the documents.
  Result<std::map<std::string, std::string>> update_documents(std::string_view kind,
                                                              const std::map<std::string, std::string>& changes);
  Status remove_document(std::string_view kind, std::string_view key);
  // Adds the documents of `source` whose keys are absent here, or for which `is_newer(key, value, own_value)` holds.
  // `convert_key(kind, key)`, which may be null, returns a document's key here. Returns the number of damaged
  // documents.
  Result<size_t> copy_documents(DocumentStore& source, DocumentComparison is_newer,
                                const std::function<std::string(std::string_view, std::string)>& convert_key = nullptr);
  Result<RestoreMark> read_restore_mark();

  // The steps for a caller's own transaction. The result is absent for a missing or damaged document.
  static std::optional<std::string> load_document(Transaction& transaction, std::string_view kind,
                                                  std::string_view key);
  // By key, from `first_key` on, and before `end_key`.
  static std::map<std::string, std::string> load_documents(Transaction& transaction, std::string_view kind,
                                                           std::string_view first_key,
                                                           std::optional<std::string_view> end_key = {},
                                                           size_t max_count = INT64_MAX);
  static void remove_document(Transaction& transaction, std::string_view kind, std::string_view key);
  static void remove_documents_before(Transaction& transaction, std::string_view kind, std::string_view end_key);
  static void store_document(Transaction& transaction, std::string_view kind, std::string_view key,
                             std::string_view value);
  // Of a row that `spool recover` has found, unless the key has a document.
  static void store_sealed_document(Transaction& transaction, const SqlRow& row);
  static void store_downtime_mark(Transaction& transaction);

 private:
  SpoolDatabase& database_;
};

}  // namespace twinfer::gateway
