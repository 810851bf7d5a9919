// The logits of the results that `infer` has not printed yet. The time to print a result depends on its values, and the
// servers see when a scan starts, so no scan may wait for the output. To bound the memory nevertheless, a thread moves
// the large results of a long backlog to an unlinked temporary file, encrypted under a key that is only in memory.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/worker_pool.h"
#include "ring/prg.h"

namespace twinfer::cli {

// Thread-safe.
class ResultBacklog {
 public:
  struct Entry;

  // Results stay in memory while the backlog has at most this many, or if the file cannot be written.
  static constexpr size_t kMaxResidentCount = 16;

  // `writer` has one thread, and runs no task after the backlog's destruction.
  ResultBacklog(std::filesystem::path temporary_directory, Executor& writer);
  ~ResultBacklog();

  // Its time depends neither on `logits` nor on the backlog's length.
  std::shared_ptr<Entry> add_logits(std::vector<int64_t> logits);
  Result<std::vector<int64_t>> read_logits(Entry& entry) const;
  // Called once for each entry, after any read_logits().
  Result<std::vector<int64_t>> take_logits(Entry& entry);

 private:
  void spill_entry(Entry& entry);
  Result<std::vector<int64_t>> read_spilled_logits(const Entry& entry) const;
  // Encrypts or decrypts the words at `byte_offset` of the file.
  void apply_key_stream(uint64_t byte_offset, std::span<int64_t> words) const;

  const std::filesystem::path temporary_directory_;
  Executor& writer_;
  const ring::Prg key_stream_;
  std::atomic<size_t> entry_count_ = 0;
  int descriptor_ = -1;
  uint64_t next_byte_offset_ = 0;  // No offset is used twice, and so no part of the key stream.
};

}  // namespace twinfer::cli
