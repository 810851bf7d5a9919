#include "gateway/spool/tombstone_file.h"

#include "base/file.h"
#include "model/container.h"
#include "model/digest.h"

namespace twinfer::gateway {
namespace {

constexpr model::Format kTombstoneFormat = {"tombstone file", "TWINTOMB"};
constexpr std::string_view kTombstoneWriteContext = "cannot write tombstone_file";

// The checksum is first, so that a damaged version is not taken for a later one.
Result<wire::TombstoneList> parse_tombstone_file(std::string_view contents) {
  const std::string_view prefix =
      contents.substr(0, contents.size() - std::min(contents.size(), sizeof(model::Digest)));
  if (contents.substr(prefix.size()) != model::view_as_text(model::compute_digest({model::view_as_bytes(prefix)}))) {
    return Error{ErrorCode::kDataLoss,
                 "its checksum is wrong. Replace it with another gateway's file, or delete it, which takes the "
                 "tombstones from the spool. If the spool is a restored backup, then repeat the later erasures, "
                 "cancellations and drops"};
  }
  TWINFER_ASSIGN_OR_RETURN(const model::Container container,
                           model::parse_container(kTombstoneFormat, model::view_as_bytes(prefix)));
  wire::TombstoneList list;
  if (!list.ParseFromArray(container.body.data(), int(container.body.size()))) {
    return Error{ErrorCode::kDataLoss, "its body is not a TombstoneList"};
  }
  return list;
}

}  // namespace

wire::Tombstone create_tombstone(wire::Tombstone::Kind kind, const std::string& id, uint64_t counter) {
  wire::Tombstone tombstone;
  tombstone.set_kind(kind);
  tombstone.set_id(id);
  tombstone.set_counter(counter);
  return tombstone;
}

wire::Tombstone create_cancellation(RequestId id, const std::string& cause) {
  wire::Tombstone tombstone =
      create_tombstone(wire::Tombstone::CANCELLED_REQUEST, id.to_bytes(), cause.empty() ? 1 : 0);
  tombstone.set_cause(cause);
  return tombstone;
}

bool contains_tombstone(const TombstoneMap& tombstones, const wire::Tombstone& tombstone) {
  const auto position = tombstones.find(get_tombstone_key(tombstone));
  return position != tombstones.end() && position->second.counter() >= tombstone.counter();
}

bool merge_tombstone(TombstoneMap& tombstones, const wire::Tombstone& tombstone) {
  if (contains_tombstone(tombstones, tombstone)) {
    return false;
  }
  tombstones[get_tombstone_key(tombstone)] = tombstone;
  return true;
}

std::filesystem::path get_default_tombstone_file(const std::filesystem::path& config_file,
                                                 const std::filesystem::path& data_directory) {
  const auto normalize_path = [](const std::filesystem::path& path) {
    return (std::filesystem::absolute(path) / "").lexically_normal().parent_path();
  };
  // The package's unit can write neither beside its data directory nor in /etc.
  const std::filesystem::path base = normalize_path(config_file).parent_path() == "/etc/twinfer"
                                         ? "/var/lib/twinfer/tombstones" / config_file.stem()
                                         : normalize_path(data_directory.empty() ? config_file : data_directory);
  return base.string() + ".tombstones";
}

bool is_tombstone_write_error(const Error& error) { return error.message.starts_with(kTombstoneWriteContext); }

Result<std::vector<wire::Tombstone>> TombstoneFile::load_tombstones() {
  const Result<std::string> contents = read_file(path_, INT32_MAX);
  if (!contents.is_ok()) {
    return add_context(contents.get_error(), "tombstone_file");
  }
  const Result<wire::TombstoneList> list = parse_tombstone_file(*contents);
  if (!list.is_ok()) {
    return add_context(list.get_error(), "tombstone_file " + path_.string());
  }
  const std::lock_guard lock(mutex_);
  for (const wire::Tombstone& tombstone : list->tombstones()) {
    merge_tombstone(tombstones_, tombstone);
  }
  return std::vector(list->tombstones().begin(), list->tombstones().end());
}

Status TombstoneFile::add_tombstones(std::span<const wire::Tombstone> tombstones) {
  const std::lock_guard lock(mutex_);
  TombstoneMap additions;
  for (const wire::Tombstone& tombstone : tombstones) {
    if (!contains_tombstone(tombstones_, tombstone)) {
      merge_tombstone(additions, tombstone);
    }
  }
  if (is_current_ && additions.empty()) {
    return {};
  }
  const Status status = write_file(additions);
  is_current_ = status.is_ok();
  if (!is_current_) {
    return make_error(ErrorCode::kIoFailure, "{}: {}", kTombstoneWriteContext, status.get_error().message);
  }
  for (const auto& [key, tombstone] : additions) {
    tombstones_[key] = tombstone;
  }
  return {};
}

Status TombstoneFile::write_file(const TombstoneMap& additions) const {
  wire::TombstoneList list;
  for (const auto& [key, tombstone] : tombstones_) {
    if (!additions.contains(key)) {
      *list.add_tombstones() = tombstone;
    }
  }
  for (const auto& [key, tombstone] : additions) {
    *list.add_tombstones() = tombstone;
  }
  std::string contents = model::encode_header(kTombstoneFormat, "") + list.SerializeAsString();
  contents += model::view_as_text(model::compute_digest({model::view_as_bytes(contents)}));
  if (std::error_code error; std::filesystem::is_symlink(path_, error)) {  // A rename would replace the link itself.
    const std::filesystem::path target = std::filesystem::canonical(path_, error);
    return error ? make_error(ErrorCode::kIoFailure, "cannot resolve the symbolic link {}: {}", path_.string(),
                              error.message())
                 : write_file_durably(target, contents);
  }
  return write_file_durably(path_, contents);
}

}  // namespace twinfer::gateway
