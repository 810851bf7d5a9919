#include "storage/sqlite_salvage.h"

#include <optional>

namespace twinfer::storage {
namespace {

constexpr size_t kFileHeaderBytes = 100;
constexpr size_t kLeafHeaderBytes = 8;
constexpr size_t kPageNumberBytes = 4;
constexpr char kTableLeafType = 0x0d;
constexpr size_t kMaxRecordHeaderBytes = 64;
constexpr uint64_t kFirstStringType = 12;

// Big-endian.
uint64_t decode_integer(std::string_view bytes) {
  uint64_t value = 0;
  for (const char byte : bytes) {
    value = value << 8 | uint8_t(byte);
  }
  return value;
}

// Removes the varint from `bytes`. Absent for one above 56 bits, which is no valid size or serial type.
std::optional<uint64_t> consume_varint(std::string_view& bytes) {
  uint64_t value = 0;
  for (size_t index = 0; index < std::min<size_t>(bytes.size(), 8); ++index) {
    value = value << 7 | (uint8_t(bytes[index]) & 0x7f);
    if (uint8_t(bytes[index]) < 0x80) {
      bytes.remove_prefix(index + 1);
      return value;
    }
  }
  return std::nullopt;
}

size_t get_value_size(uint64_t serial_type) {
  constexpr std::array<uint8_t, kFirstStringType> kSizes = {0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0};
  return serial_type < kFirstStringType ? kSizes[serial_type] : (serial_type - kFirstStringType) / 2;
}

// The serial types of the record that starts with `bytes`. Empty unless their sizes add up to `payload_size`.
std::vector<uint64_t> parse_record_header(std::string_view bytes, uint64_t payload_size) {
  const size_t header_size = bytes.empty() ? 0 : uint8_t(bytes[0]);
  if (header_size < 2 || header_size > std::min(bytes.size(), kMaxRecordHeaderBytes)) {
    return {};
  }
  std::vector<uint64_t> serial_types;
  uint64_t size = header_size;
  for (bytes = bytes.substr(1, header_size - 1); !bytes.empty();) {
    const std::optional<uint64_t> serial_type = consume_varint(bytes);
    if (!serial_type || (size += get_value_size(*serial_type)) > payload_size) {
      return {};
    }
    serial_types.push_back(*serial_type);
  }
  return size == payload_size ? serial_types : std::vector<uint64_t>();
}

// Negative integers are not sign-extended.
SqlRow decode_record(std::string_view payload, const std::vector<uint64_t>& serial_types) {
  constexpr uint64_t kConstantOneType = 9;
  SqlRow row;
  payload.remove_prefix(uint8_t(payload[0]));
  for (const uint64_t serial_type : serial_types) {
    const std::string_view value = payload.substr(0, get_value_size(serial_type));
    payload.remove_prefix(value.size());
    row.push_back(serial_type >= kFirstStringType
                      ? SqlValue{.bytes = std::string(value)}
                      : SqlValue{.integer = serial_type == kConstantOneType ? 1 : decode_integer(value)});
  }
  return row;
}

class PageReader {
 public:
  PageReader(std::string_view file_contents, size_t page_bytes) : file_(file_contents), page_bytes_(page_bytes) {}

  // Empty if the file has no such page. The first has the number 1.
  std::string_view get_page(uint64_t number) const {
    return number == 0 || (number - 1) * page_bytes_ >= file_.size()
               ? std::string_view()
               : file_.substr((number - 1) * page_bytes_, page_bytes_);
  }

  // The offset of the cell content area, before which a page may hold outdated copies of rows. 0 unless the page is a
  // table leaf whose every cell is valid.
  size_t find_content_start(uint64_t number) const {
    const std::string_view page = get_page(number);
    const size_t start = number == 1 ? kFileHeaderBytes : 0;
    if (page.size() != page_bytes_ || page[start] != kTableLeafType) {
      return 0;
    }
    const size_t end = start + kLeafHeaderBytes + 2 * decode_integer(page.substr(start + 3, 2));
    if (end > page.size() || end == start + kLeafHeaderBytes) {
      return 0;
    }
    size_t content_start = decode_integer(page.substr(start + 5, 2));
    for (size_t offset = start + kLeafHeaderBytes; offset < end; offset += 2) {
      const size_t cell_start = std::min(decode_integer(page.substr(offset, 2)), page.size());
      if (!read_cell(page.substr(cell_start))) {
        return 0;
      }
      content_start = std::min(content_start, cell_start);
    }
    return content_start;
  }

  // Tries every offset, since a damaged cell count or cell pointer can leave a page that looks valid.
  SqlRows search_cells(uint64_t number) const {
    SqlRows rows;
    for (std::string_view bytes = get_page(number).substr(find_content_start(number)); !bytes.empty();
         bytes.remove_prefix(1)) {
      if (std::optional<SqlRow> row = read_cell(bytes)) {
        rows.push_back(*std::move(row));
      }
    }
    return rows;
  }

 private:
  // The part of a payload that is in the leaf.
  size_t get_local_size(size_t payload_size) const {
    const size_t max_size = page_bytes_ - 35;
    const size_t min_size = (page_bytes_ - 12) * 32 / 255 - 23;
    if (payload_size <= max_size) {
      return payload_size;
    }
    const size_t size = min_size + (payload_size - min_size) % (page_bytes_ - kPageNumberBytes);
    return size <= max_size ? size : min_size;
  }

  // `bytes` reach from the cell to the page's end.
  std::optional<SqlRow> read_cell(std::string_view bytes) const {
    const std::optional<uint64_t> payload_size = consume_varint(bytes);
    if (!payload_size || *payload_size > file_.size() || !consume_varint(bytes)) {
      return std::nullopt;
    }
    const size_t local_size = get_local_size(*payload_size);
    const std::vector<uint64_t> serial_types = parse_record_header(bytes, *payload_size);
    if (serial_types.empty() || local_size > bytes.size()) {
      return std::nullopt;
    }
    std::string payload(bytes.substr(0, local_size));
    for (bytes.remove_prefix(local_size); payload.size() < *payload_size;) {
      bytes = get_page(decode_integer(bytes.substr(0, kPageNumberBytes)));
      if (bytes.size() <= kPageNumberBytes) {
        return std::nullopt;
      }
      payload += bytes.substr(kPageNumberBytes, *payload_size - payload.size());
    }
    return decode_record(payload, serial_types);
  }

  const std::string_view file_;
  const size_t page_bytes_;
};

}  // namespace

void salvage_rows(std::string_view file_contents, size_t page_bytes, const std::function<void(SqlRow)>& read_row) {
  const PageReader reader(file_contents, page_bytes);
  for (uint64_t number = 1; !reader.get_page(number).empty(); ++number) {
    for (SqlRow& row : reader.search_cells(number)) {
      read_row(std::move(row));
    }
  }
}

}  // namespace twinfer::storage
