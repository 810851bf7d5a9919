// Receives the data set of a C-STORE as a DICOM file in memory.
#pragma once

#include <dcmtk/dcmdata/dcostrma.h>
#include <dcmtk/dcmnet/dimse.h>

#include "gateway/core/request_body.h"
#include "imaging/image.h"

namespace twinfer::gateway {

// Address space only. A typical radiograph then needs no reallocation.
inline constexpr size_t kExpectedInstanceByteCount = size_t{16} << 20;

// The start of a DICOM file, with the only element of the meta information that the decoder needs.
inline std::string format_file_header(std::string transfer_syntax_uid) {
  using namespace std::string_literals;
  transfer_syntax_uid.resize((transfer_syntax_uid.size() + 1) / 2 * 2);
  const std::string element = "\x02\0\x10\0UI"s + char(transfer_syntax_uid.size()) + '\0' + transfer_syntax_uid;
  return std::string(128, '\0') + "DICM\x02\0\0\0UL\x04\0"s + char(element.size()) + "\0\0\0"s + element;
}

// Collects a data set without parsing it, since a parser belongs in a decoder process. Past a limit it discards the
// data, so that the refusal can be sent in the same association.
class InstanceBuffer final : public DcmConsumer {
 public:
  InstanceBuffer(ResourceQuota& quota, const Claimant& claimant)
      : max_byte_count_(std::min(imaging::kMaxFileByteCount, quota.get_limit(claimant.priority))),
        body_(quota, claimant, kExpectedInstanceByteCount) {}

  Result<std::string_view> get_contents() const {
    TWINFER_RETURN_IF_ERROR(status_);
    return body_.get_contents();
  }

  offile_off_t write(const void* data, offile_off_t byte_count) override {
    if (status_.is_ok()) {
      status_ = append_data({static_cast<const char*>(data), static_cast<size_t>(byte_count)});
      if (!status_.is_ok()) {
        body_.release_contents();
      }
    }
    return byte_count;
  }
  OFBool good() const override { return OFTrue; }
  OFCondition status() const override { return EC_Normal; }
  OFBool isFlushed() const override { return OFTrue; }
  offile_off_t avail() const override { return INT32_MAX; }
  void flush() override {}

 private:
  Status append_data(std::string_view data) {
    if (body_.get_contents().size() + data.size() > max_byte_count_) {
      return make_error(ErrorCode::kInvalidArgument, "the instance is above the limit of {} bytes", max_byte_count_);
    }
    if (!body_.append_data(data)) {
      return make_error(ErrorCode::kResourceExhausted, "concurrent instances exceed dicom.max_buffered_mib");
    }
    return {};
  }

  const size_t max_byte_count_;
  RequestBody body_;
  Status status_;
};

struct InstanceStream final : DcmOutputStream {
  explicit InstanceStream(InstanceBuffer& buffer) : DcmOutputStream(&buffer) {}
};

// Follows a C-STORE request in `context`. `timeout_s` is for each PDU, and 0 stands for none.
inline OFCondition receive_file(T_ASC_Association* association, const T_ASC_PresentationContext& context,
                                InstanceBuffer& buffer, int timeout_s) {
  InstanceStream stream(buffer);
  const std::string header = format_file_header(context.acceptedTransferSyntax);
  buffer.write(header.data(), offile_off_t(header.size()));
  T_ASC_PresentationContextID context_id = 0;
  const OFCondition condition =
      DIMSE_receiveDataSetInFile(association, timeout_s == 0 ? DIMSE_BLOCKING : DIMSE_NONBLOCKING, timeout_s,
                                 &context_id, &stream, nullptr, nullptr);
  return condition.bad() || context_id == context.presentationContextID ? condition
                                                                        : DIMSE_NOVALIDPRESENTATIONCONTEXTID;
}

}  // namespace twinfer::gateway
