#include "gateway/spool/tombstone_file.h"

#include <spdlog/spdlog.h>

#include "base/file.h"
#include "model/container.h"
#include "model/digest.h"

namespace twinfer::gateway {
namespace {

constexpr model::Format kTombstoneFormat = {"tombstone file", "TWINTOMB", 2, 1};
constexpr std::chrono::seconds kTombstoneWriteTimeout(10);
constexpr std::chrono::seconds kTombstoneRetryDelay(1);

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

std::string serialize_tombstone_file(const TombstoneMap& tombstones) {
  wire::TombstoneList list;
  for (const auto& [key, tombstone] : tombstones) {
    *list.add_tombstones() = tombstone;
  }
  std::string contents = model::encode_header(kTombstoneFormat, "") + list.SerializeAsString();
  contents += model::view_as_text(model::compute_digest({model::view_as_bytes(contents)}));
  return contents;
}

void write_tombstone_copy(const std::filesystem::path& path, std::string_view contents) {
  if (const Status status = path.empty() ? Status() : write_file_durably(path, contents); !status.is_ok()) {
    spdlog::warn("tombstone_file has no copy: {}", status.get_error().message);
    std::error_code error;
    std::filesystem::remove(path, error);
  }
}

Status write_tombstone_file(const std::filesystem::path& path, std::string_view contents) {
  if (std::error_code error; std::filesystem::is_symlink(path, error)) {  // A rename would replace the link itself.
    const std::filesystem::path target = std::filesystem::canonical(path, error);
    return error ? make_error(ErrorCode::kIoFailure, "cannot resolve the symbolic link {}: {}", path.string(),
                              error.message())
                 : write_file_durably(target, contents);
  }
  return write_file_durably(path, contents);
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

bool covers_tombstone(const wire::Tombstone& first, const wire::Tombstone& second) {
  return std::pair(first.counter(), first.time_us()) >= std::pair(second.counter(), second.time_us());
}

bool contains_tombstone(const TombstoneMap& tombstones, const wire::Tombstone& tombstone) {
  const auto position = tombstones.find(get_tombstone_key(tombstone));
  return position != tombstones.end() && covers_tombstone(position->second, tombstone);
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

std::filesystem::path get_tombstone_copy_path(const std::filesystem::path& cache_directory) {
  return cache_directory.empty() ? cache_directory : cache_directory / "tombstones";
}

Result<std::vector<wire::Tombstone>> load_tombstone_file(const std::filesystem::path& path) {
  const Result<std::string> contents = read_file(path, INT32_MAX);
  if (!contents.is_ok()) {
    return add_context(contents.get_error(), "tombstone_file");
  }
  const Result<wire::TombstoneList> list = parse_tombstone_file(*contents);
  if (!list.is_ok()) {
    return add_context(list.get_error(), "tombstone_file " + path.string());
  }
  return std::vector(list->tombstones().begin(), list->tombstones().end());
}

Result<std::vector<wire::Tombstone>> TombstoneFile::load_tombstones() const { return load_tombstone_file(path_); }

uint64_t TombstoneFile::add_tombstones(std::span<const wire::Tombstone> tombstones) {
  const std::lock_guard lock(mutex_);
  additions_.insert(additions_.end(), tombstones.begin(), tombstones.end());
  changed_.notify_all();
  return ++revision_;
}

Status TombstoneFile::wait_for_revision(uint64_t revision) {
  std::unique_lock lock(mutex_);
  if (written_revision_ >= revision) {
    return {};
  }
  const uint64_t next_revision = ++revision_;  // An earlier failure says nothing about the volume's present state.
  changed_.notify_all();
  // A write that has already stalled delays no further caller.
  const auto deadline = write_start_time_.value_or(std::chrono::steady_clock::now()) + kTombstoneWriteTimeout;
  if (!changed_.wait_until(lock, deadline,
                           [&] { return written_revision_ >= revision || attempted_revision_ >= next_revision; })) {
    return make_error(ErrorCode::kUnavailable, "cannot write tombstone_file: a write has not ended within {} s",
                      kTombstoneWriteTimeout.count());
  }
  return written_revision_ >= revision ? Status() : write_status_;
}

void TombstoneFile::run_writer(const std::stop_token& stop_token) {
  TombstoneMap tombstones;
  bool has_unwritten_tombstones = false;
  std::unique_lock lock(mutex_);
  const auto has_new_revision = [&] { return revision_ > attempted_revision_; };
  while (changed_.wait_for(lock, stop_token, kTombstoneRetryDelay, has_new_revision) || !stop_token.stop_requested()) {
    if (!has_new_revision() && !has_unwritten_tombstones) {
      continue;
    }
    const uint64_t revision = revision_;
    const std::vector<wire::Tombstone> additions = std::exchange(additions_, {});
    write_start_time_ = std::chrono::steady_clock::now();
    lock.unlock();
    for (const wire::Tombstone& tombstone : additions) {
      has_unwritten_tombstones |= merge_tombstone(tombstones, tombstone);
    }
    const std::string contents = serialize_tombstone_file(tombstones);
    Status status = write_tombstone_file(path_, contents);
    write_tombstone_copy(copy_path_, contents);
    lock.lock();
    if (status.is_ok()) {
      written_revision_ = revision;
      has_unwritten_tombstones = false;
    } else {
      status = make_error(ErrorCode::kIoFailure, "cannot write tombstone_file: {}", status.get_error().message);
    }
    if (write_status_.is_ok() && !status.is_ok()) {
      spdlog::error("{}", status.get_error().message);
    }
    write_status_ = status;
    attempted_revision_ = revision;
    write_start_time_.reset();
    changed_.notify_all();
  }
}

}  // namespace twinfer::gateway
