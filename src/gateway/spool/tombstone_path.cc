#include "gateway/spool/tombstone_path.h"

namespace twinfer::gateway {
namespace {

constexpr std::string_view kCopyPathKind = "tombstone copy path";  // Has one document.

}  // namespace

Status check_tombstone_path(Spool& spool) {
  constexpr std::string_view kDocumentKind = "tombstone path";  // By the gateway's name.
  const SpoolOptions& options = spool.get_options();
  const std::string path = std::filesystem::absolute(options.tombstone_file).lexically_normal().string();
  TWINFER_ASSIGN_OR_RETURN(auto former_paths, spool.get_documents().list_documents(kDocumentKind));
  const std::string& former_path = former_paths[options.gateway_name];
  if (former_path == path) {
    return {};
  }
  // A SQLite spool in another directory may be a snapshot that nothing recognises. A database is in no directory.
  TWINFER_ASSIGN_OR_RETURN(const bool may_be_restored,
                           spool.get_database().run_read([&](Transaction& transaction) -> Result<bool> {
                             return !spool.is_shared() || transaction.get_state().is_restore_open();
                           }));
  if (std::error_code error; may_be_restored && options.is_tombstone_file_default && !former_path.empty() &&
                             !std::filesystem::exists(path, error)) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the default tombstone_file {} is missing, and this spool was used with {}; move the gateway's "
        "latest one there with its request log, or set tombstone_file to its path, or to a new one if it is lost",
        path, former_path);
  }
  return spool.get_documents().put_document(kDocumentKind, options.gateway_name, path);
}

Status store_tombstone_copy_path(Spool& spool, const std::filesystem::path& copy_path) {
  if (spool.is_shared() || copy_path.empty()) {
    return {};
  }
  TWINFER_ASSIGN_OR_RETURN(const std::string former_path, read_tombstone_copy_path(spool));
  const std::string path = std::filesystem::absolute(copy_path).string();
  return former_path == path ? Status() : spool.get_documents().put_document(kCopyPathKind, "", path);
}

Result<std::string> read_tombstone_copy_path(Spool& spool) {
  TWINFER_ASSIGN_OR_RETURN(auto documents, spool.get_documents().list_documents(kCopyPathKind));
  return documents[""];
}

}  // namespace twinfer::gateway
