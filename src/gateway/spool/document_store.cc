#include "gateway/spool/document_store.h"

namespace twinfer::gateway {
namespace {

constexpr const char* kDocumentTable = "documents";
// Its one document is the restore mark of the last restored spool whose documents were copied.
constexpr std::string_view kCopiedRestoreKind = "copied restore";
// Its one document is RestoreMark::downtime.
constexpr std::string_view kDowntimeKind = "downtime";

constexpr const char* kAboveEveryKey = "0";  // Follows the prefix of encode_key().

// The prefix lets `key` be empty, which a parameter cannot.
std::string encode_key(std::string_view key) { return fmt::format("/{}", key); }

std::optional<std::string> open_document(Transaction& transaction, const SqlRow& row) {
  return transaction.get_key().open_value(kDocumentTable, row[0].bytes + row[1].bytes, row[2].bytes);
}

constexpr const char* kDocumentQuery = "SELECT kind, name, contents FROM documents WHERE kind = ?1 AND name = ?2";
// Small, since running gateways wait for each batch.
constexpr uint64_t kCopiedDocumentBatchSize = 256;

struct CopiedDocument {
  std::string kind;
  std::string key;
  std::string value;
};

// One round trip.
void import_documents(Transaction& transaction, const std::vector<CopiedDocument>& documents,
                      DocumentComparison is_newer) {
  std::vector<SqlRows> own_rows(documents.size());
  for (size_t index = 0; index < documents.size(); ++index) {
    transaction.send_query(own_rows[index], kDocumentQuery, {documents[index].kind, encode_key(documents[index].key)});
  }
  transaction.receive_rows();
  for (size_t index = 0; index < documents.size(); ++index) {
    const auto& [kind, key, value] = documents[index];
    const auto own_value = own_rows[index].empty() ? std::nullopt : open_document(transaction, own_rows[index][0]);
    if (!own_value || is_newer(key, value, *own_value)) {
      DocumentStore::store_document(transaction, kind, key, value);
    }
  }
}

}  // namespace

std::optional<std::string> DocumentStore::load_document(Transaction& transaction, std::string_view kind,
                                                        std::string_view key) {
  const SqlRows rows = transaction.query_rows(kDocumentQuery, {kind, encode_key(key)});
  return rows.empty() ? std::nullopt : open_document(transaction, rows[0]);
}

void DocumentStore::store_document(Transaction& transaction, std::string_view kind, std::string_view key,
                                   std::string_view value) {
  const std::string name = encode_key(key);
  transaction.execute_statement(
      "INSERT INTO documents VALUES (?1, ?2, ?3) ON CONFLICT (kind, name) DO UPDATE SET contents = excluded.contents",
      {kind, name, transaction.get_key().seal_value(kDocumentTable, std::string(kind) + name, value)});
}

std::map<std::string, std::string> DocumentStore::load_documents(Transaction& transaction, std::string_view kind,
                                                                 std::string_view first_key,
                                                                 std::optional<std::string_view> end_key,
                                                                 size_t max_count) {
  std::map<std::string, std::string> documents;
  for (const SqlRow& row : transaction.query_rows(
           "SELECT kind, name, contents FROM documents WHERE kind = ?1 AND name >= ?2 AND name < ?3 "
           "ORDER BY name LIMIT ?4",
           {kind, encode_key(first_key), end_key ? encode_key(*end_key) : kAboveEveryKey, max_count})) {
    if (std::optional<std::string> value = open_document(transaction, row)) {
      documents[row[1].bytes.substr(1)] = *std::move(value);
    }
  }
  return documents;
}

void DocumentStore::remove_document(Transaction& transaction, std::string_view kind, std::string_view key) {
  transaction.execute_statement("DELETE FROM documents WHERE kind = ?1 AND name = ?2", {kind, encode_key(key)});
}

void DocumentStore::remove_documents_before(Transaction& transaction, std::string_view kind, std::string_view end_key) {
  transaction.execute_statement("DELETE FROM documents WHERE kind = ?1 AND name < ?2", {kind, encode_key(end_key)});
}

Result<std::map<std::string, std::string>> DocumentStore::list_documents(std::string_view kind) {
  return database_.run_read([&](Transaction& transaction) -> Result<std::map<std::string, std::string>> {
    return load_documents(transaction, kind, "");
  });
}

Status DocumentStore::put_document(std::string_view kind, std::string_view key, std::string_view value) {
  return database_.run_concurrent({}, [&](Transaction& transaction) {
    store_document(transaction, kind, key, value);
    return Status();
  });
}

Result<std::map<std::string, std::string>> DocumentStore::update_documents(
    std::string_view kind, const std::map<std::string, std::string>& changes) {
  for (const auto& [key, value] : changes) {
    TWINFER_RETURN_IF_ERROR(put_document(kind, key, value));
  }
  return list_documents(kind);
}

Status DocumentStore::remove_document(std::string_view kind, std::string_view key) {
  return database_.run_write([&](Transaction& transaction) {
    remove_document(transaction, kind, key);
    return Status();
  });
}

void DocumentStore::store_sealed_document(Transaction& transaction, const SqlRow& row) {
  transaction.execute_statement("INSERT INTO documents VALUES (?1, ?2, ?3) ON CONFLICT (kind, name) DO NOTHING",
                                {row[0].bytes, row[1].bytes, row[2].bytes});
}

void DocumentStore::store_downtime_mark(Transaction& transaction) {
  store_document(transaction, kDowntimeKind, "", std::to_string(transaction.get_state().database_time_us()));
}

Result<RestoreMark> DocumentStore::read_restore_mark() {
  return database_.run_read([](Transaction& transaction) -> Result<RestoreMark> {
    const wire::SpoolState& state = transaction.get_state();
    std::string mark = load_document(transaction, kCopiedRestoreKind, "").value_or("");
    if (state.restore_clock_us() != 0) {
      mark += fmt::format("{}/{};", state.restore_clock_us(), state.restored_event_count());
    }
    // Release 0.2.0 stored neither the clock of a restore nor the canaries that followed it.
    const bool has_earlier_restore = state.restore_clock_us() == 0 && state.restored_event_count() != 0;
    return RestoreMark{mark, load_document(transaction, kDowntimeKind, "").value_or(has_earlier_restore ? "0" : "")};
  });
}

Result<size_t> DocumentStore::copy_documents(
    DocumentStore& source, DocumentComparison is_newer,
    const std::function<std::string(std::string_view, std::string)>& convert_key) {
  TWINFER_ASSIGN_OR_RETURN(const RestoreMark mark, source.read_restore_mark());
  size_t damaged_count = 0;
  SqlRow last_row(2, {.bytes = std::string(1, '\0')});  // Precedes every kind and name.
  for (bool has_more = true; has_more;) {
    std::vector<CopiedDocument> documents;
    TWINFER_RETURN_IF_ERROR(source.database_.run_read([&](Transaction& transaction) {
      const SqlRows rows = transaction.query_rows(
          "SELECT kind, name, contents FROM documents WHERE (kind, name) > (?1, ?2) AND kind <> ?3 "
          "ORDER BY kind, name LIMIT ?4",
          {last_row[0].bytes, last_row[1].bytes, kTombstoneDocumentKind, kCopiedDocumentBatchSize});
      has_more = rows.size() == kCopiedDocumentBatchSize;
      for (const SqlRow& row : rows) {
        last_row = {row[0], row[1]};
        if (std::optional<std::string> value = open_document(transaction, row)) {
          const std::string key = row[1].bytes.substr(1);
          documents.push_back({row[0].bytes, convert_key ? convert_key(row[0].bytes, key) : key, *std::move(value)});
        } else {
          ++damaged_count;
        }
      }
      return Status();
    }));
    TWINFER_RETURN_IF_ERROR(database_.run_write([&](Transaction& transaction) {
      import_documents(transaction, documents, is_newer);
      return Status();
    }));
  }
  return database_.run_write([&](Transaction& transaction) -> Result<size_t> {
    if (!mark.restore.empty()) {
      store_document(transaction, kCopiedRestoreKind, "", mark.restore);
    }
    if (!mark.downtime.empty()) {
      store_document(transaction, kDowntimeKind, "", mark.downtime);
    }
    return damaged_count;
  });
}

}  // namespace twinfer::gateway
