#include "cli/result_backlog.h"

#include <fcntl.h>
#include <unistd.h>

#include <mutex>
#include <optional>

#include "model/digest.h"
#include "ring/range.h"

namespace twinfer::cli {
namespace {

constexpr size_t kSpillBlockBytes = 4096;
constexpr size_t kSpillBlockWordCount = kSpillBlockBytes / sizeof(int64_t);

model::Digest digest_logits(std::span<const int64_t> logits) {
  return model::compute_digest({Bytes(reinterpret_cast<const uint8_t*>(logits.data()), logits.size_bytes())});
}

}  // namespace

struct ResultBacklog::Entry {
  std::mutex mutex;
  std::vector<int64_t> logits;  // Empty once they are in the file or taken.
  std::optional<uint64_t> byte_offset;
  size_t logit_count = 0;
  model::Digest digest{};
};

ResultBacklog::ResultBacklog(std::filesystem::path temporary_directory, Executor& writer)
    : temporary_directory_(std::move(temporary_directory)),
      writer_(writer),
      key_stream_(get_system_random().generate_seed()) {}

ResultBacklog::~ResultBacklog() {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
}

std::shared_ptr<ResultBacklog::Entry> ResultBacklog::add_logits(std::vector<int64_t> logits) {
  auto entry = std::make_shared<Entry>();
  entry->logits = std::move(logits);
  ++entry_count_;
  writer_.submit(0, [this, entry] { spill_entry(*entry); });
  return entry;
}

void ResultBacklog::apply_key_stream(uint64_t byte_offset, std::span<int64_t> words) const {
  std::array<uint64_t, kSpillBlockWordCount> block{};
  for (size_t index = 0; index < words.size(); ++index) {
    if (index % block.size() == 0) {
      key_stream_.fill_words({}, byte_offset / sizeof(int64_t) + index, block);
    }
    words[index] ^= static_cast<int64_t>(block[index % block.size()]);
  }
}

void ResultBacklog::spill_entry(Entry& entry) {
  const std::lock_guard lock(entry.mutex);
  if (entry_count_ <= kMaxResidentCount || entry.logits.size() < kSpillBlockWordCount) {
    return;
  }
  if (descriptor_ < 0) {
    std::string path = temporary_directory_ / "twinfer-results-XXXXXX";
    descriptor_ = mkostemp(path.data(), O_CLOEXEC);
    if (descriptor_ < 0) {
      return;
    }
    unlink(path.c_str());
  }
  const size_t byte_count = entry.logits.size() * sizeof(int64_t);
  const uint64_t byte_offset = next_byte_offset_;
  next_byte_offset_ += ring::divide_rounding_up(byte_count, kSpillBlockBytes) * kSpillBlockBytes;
  std::vector<int64_t> ciphertext = entry.logits;
  apply_key_stream(byte_offset, ciphertext);
  if (pwrite(descriptor_, ciphertext.data(), byte_count, static_cast<off_t>(byte_offset)) ==
      static_cast<ssize_t>(byte_count)) {
    entry.byte_offset = byte_offset;
    entry.logit_count = entry.logits.size();
    entry.digest = digest_logits(std::exchange(entry.logits, {}));
  }
}

Result<std::vector<int64_t>> ResultBacklog::read_spilled_logits(const Entry& entry) const {
  std::vector<int64_t> logits(entry.logit_count);
  const size_t byte_count = logits.size() * sizeof(int64_t);
  const uint64_t byte_offset = entry.byte_offset.value_or(0);
  const bool is_read = pread(descriptor_, logits.data(), byte_count, static_cast<off_t>(byte_offset)) ==
                       static_cast<ssize_t>(byte_count);
  apply_key_stream(byte_offset, logits);
  if (!is_read || digest_logits(logits) != entry.digest) {
    return make_error(ErrorCode::kIoFailure, "the result's temporary file in {} is unreadable or corrupt",
                      temporary_directory_.string());
  }
  return logits;
}

Result<std::vector<int64_t>> ResultBacklog::read_logits(Entry& entry) const {
  const std::lock_guard lock(entry.mutex);
  return entry.byte_offset ? read_spilled_logits(entry) : entry.logits;
}

Result<std::vector<int64_t>> ResultBacklog::take_logits(Entry& entry) {
  const std::lock_guard lock(entry.mutex);
  --entry_count_;
  if (!entry.byte_offset) {
    return std::exchange(entry.logits, {});
  }
  Result<std::vector<int64_t>> logits = read_spilled_logits(entry);
  // Without holes, the file only takes more space.
  fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(*entry.byte_offset),
            static_cast<off_t>(ring::divide_rounding_up(entry.logit_count, kSpillBlockWordCount) * kSpillBlockBytes));
  return logits;
}

}  // namespace twinfer::cli
