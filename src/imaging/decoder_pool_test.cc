// The children here are shell scripts that misbehave. tests/test_dicom_images.py covers the real decoder.
#include "imaging/decoder_pool.h"

#include <gmock/gmock.h>

namespace twinfer::imaging {
namespace {

using ::testing::HasSubstr;

// The child reports that it is ready, waits for the start of a request, and runs `script`.
// Without --norc, bash would first run ~/.bashrc, because its standard input is a socket.
Error decode_with_script(const std::string& script, Duration timeout = std::chrono::seconds(60)) {
  DecoderPool pool({.timeout = timeout,
                    .memory_limit_bytes = 64 << 20,
                    .command = {"/bin/bash", "--norc", "-c", "printf x >&0; read -r -N 1; " + script}});
  Error first_error = pool.preprocess_image("file", {}).get_error();
  EXPECT_EQ(pool.preprocess_image("file", {}).get_error().message, first_error.message) << "no new child started";
  return first_error;
}

TEST(DecoderPoolTest, CrashFailsOneFile) {
  const Error error = decode_with_script("kill -SEGV $$");
  EXPECT_EQ(error.code, ErrorCode::kInvalidArgument);
  EXPECT_THAT(error.message, HasSubstr("crashed the decoder (signal 11)"));
}

TEST(DecoderPoolTest, HangEndsAtTheTimeout) {
  const Error error = decode_with_script("exec sleep 1000", std::chrono::seconds(2));
  EXPECT_EQ(error.code, ErrorCode::kInvalidArgument);
  EXPECT_THAT(error.message, HasSubstr("limit of 2 s"));
}

TEST(DecoderPoolTest, SuspendedParentDoesNotTimeOut) {
  // In a child process, since a shell would take a stopped test for a background job.
  const auto decode_file = [] {
    DecoderPool pool({.timeout = std::chrono::seconds(3),
                      .command = {"/bin/bash", "--norc", "-c",
                                  "printf x >&0; read -r -N 1; kill -STOP $PPID; sleep 4; kill -CONT $PPID; "
                                  R"(printf '\4\0\0\0\1\0\0\0done' >&0; exec sleep 60)"}});
    return pool.preprocess_image("file", {}).get_error().message == "done" ? 0 : 1;
  };
  EXPECT_EXIT(_exit(decode_file()), ::testing::ExitedWithCode(0), "");
}

TEST(DecoderPoolTest, SuspendedChildDoesNotCondemnTheFile) {
  EXPECT_EQ(decode_with_script("kill -STOP $$", std::chrono::seconds(2)).code, ErrorCode::kUnavailable);
}

TEST(DecoderPoolTest, MemoryIsLimited) {
  // dd exits with 1 if it cannot allocate its buffer.
  EXPECT_THAT(decode_with_script("dd if=/dev/null bs=1M; exit $?").message, HasSubstr("exit code 0"));
  EXPECT_THAT(decode_with_script("dd if=/dev/null bs=256M; exit $?").message, HasSubstr("exit code 1"));
}

TEST(DecoderPoolTest, KilledChildDoesNotCondemnTheFile) {
  EXPECT_EQ(decode_with_script("kill -KILL $$").code, ErrorCode::kUnavailable);
  EXPECT_EQ(decode_with_script("kill -ALRM $$").code, ErrorCode::kUnavailable);
}

TEST(DecoderPoolTest, MissingProgramIsUnavailable) {
  DecoderPool pool({.command = {"/nonexistent"}});
  EXPECT_EQ(pool.read_dicom_attributes("file").get_error().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace twinfer::imaging
