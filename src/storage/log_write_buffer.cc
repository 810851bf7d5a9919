#include "storage/log_write_buffer.h"

namespace twinfer::storage {
namespace {

constexpr size_t kMaxWriteByteCount = 64 << 10;  // SQLite's largest page, and so the most that a VFS must accept.

}  // namespace

LogWriteBuffer::LogWriteBuffer(sqlite3_file* log)
    : sqlite3_io_methods(*log->pMethods), log_(log), file_methods_(log->pMethods) {
  xWrite = append_bytes;
  xRead = flush_and_call<&sqlite3_io_methods::xRead>;
  xSync = flush_and_call<&sqlite3_io_methods::xSync>;
  xTruncate = flush_and_call<&sqlite3_io_methods::xTruncate>;
  xFileSize = flush_and_call<&sqlite3_io_methods::xFileSize>;
  log->pMethods = this;
}

LogWriteBuffer& LogWriteBuffer::get_buffer(sqlite3_file* log) {
  return *static_cast<LogWriteBuffer*>(const_cast<sqlite3_io_methods*>(log->pMethods));
}

int LogWriteBuffer::append_bytes(sqlite3_file* log, const void* data, int byte_count, sqlite3_int64 offset) {
  LogWriteBuffer& buffer = get_buffer(log);
  if (offset != buffer.offset_ + std::ssize(buffer.bytes_) || buffer.bytes_.size() + byte_count > kMaxWriteByteCount) {
    if (const int code = buffer.flush_bytes(); code != SQLITE_OK) {
      return code;
    }
  }
  buffer.offset_ = buffer.bytes_.empty() ? offset : buffer.offset_;
  buffer.bytes_.append(static_cast<const char*>(data), byte_count);
  return SQLITE_OK;
}

template <auto kMethod, typename... Arguments>
int LogWriteBuffer::flush_and_call(sqlite3_file* log, Arguments... arguments) {
  LogWriteBuffer& buffer = get_buffer(log);
  const int code = buffer.flush_bytes();
  return code == SQLITE_OK ? (buffer.file_methods_->*kMethod)(log, arguments...) : code;
}

int LogWriteBuffer::flush_bytes() {
  const int code = bytes_.empty() ? SQLITE_OK : file_methods_->xWrite(log_, bytes_.data(), int(bytes_.size()), offset_);
  bytes_.clear();
  return code;
}

}  // namespace twinfer::storage
