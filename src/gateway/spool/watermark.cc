#include "gateway/spool/watermark.h"

#include <fcntl.h>
#include <unistd.h>

#include <sstream>

#include "base/file.h"
#include "gateway/spool/spool_format.h"

namespace twinfer::gateway {

Watermark load_watermark(const std::filesystem::path& data_directory) {
  constexpr size_t kMaxWatermarkFileBytes = 64;
  const Result<std::string> text = read_file(data_directory / kWatermarkFileName, kMaxWatermarkFileBytes);
  Watermark watermark;
  std::istringstream(text.is_ok() && !data_directory.empty() ? *text : "") >> watermark.spool_id >>
      watermark.event_count >> watermark.restore_time_us;
  return watermark;
}

void save_watermark(const std::filesystem::path& data_directory, const Watermark& watermark, bool is_synced) {
  if (data_directory.empty()) {
    return;
  }
  const std::string text =
      fmt::format("{:020} {:020} {:020}\n", watermark.spool_id, watermark.event_count, watermark.restore_time_us);
  const int descriptor = open((data_directory / kWatermarkFileName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (descriptor >= 0) {
    std::ignore = write(descriptor, text.data(), text.size());
    if (is_synced) {
      fdatasync(descriptor);
    }
    close(descriptor);
  }
}

}  // namespace twinfer::gateway
