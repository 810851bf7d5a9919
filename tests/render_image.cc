// render_image FILE HEIGHT WIDTH WINDOWING: writes the preprocessed gray pixels to stdout, one byte each.
#include <cmath>
#include <cstdio>
#include <cstdlib>

#include "base/file.h"
#include "imaging/dicom/dataset.h"
#include "imaging/preprocessing.h"
#include "imaging/system_call_filter.h"

int main(int argument_count, char** arguments) {
  using namespace twinfer::imaging;
  TWINFER_CHECK(argument_count == 5);
  const Preprocessing preprocessing = {.height = static_cast<uint32_t>(std::stoi(arguments[2])),
                                       .width = static_cast<uint32_t>(std::stoi(arguments[3])),
                                       .windowing = static_cast<Windowing>(std::stoi(arguments[4]))};
  const std::string contents = *twinfer::read_file(arguments[1], kMaxFileByteCount);
  std::ignore = initialize_dcmtk();
  TWINFER_CHECK(install_system_call_filter().is_ok());  // As in a decoder process.
  const auto tensor = preprocess_image(contents, preprocessing);
  if (!tensor.is_ok()) {
    fmt::print(stderr, "{}\n", tensor.get_error().message);
    std::_Exit(1);
  }
  for (const float pixel : *tensor) {
    std::putchar(static_cast<int>(std::lround(255 * pixel)));
  }
  std::_Exit(std::fflush(stdout) == 0 ? 0 : 1);  // LeakSanitizer's exit handler needs denied system calls.
}
