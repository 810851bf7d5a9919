// render_image FILE HEIGHT WIDTH WINDOWING: writes the preprocessed gray pixels to stdout, one byte each.
#include <cmath>
#include <cstdio>

#include "base/file.h"
#include "imaging/preprocessing.h"

int main(int argument_count, char** arguments) {
  using namespace twinfer::imaging;
  TWINFER_CHECK(argument_count == 5);
  const Preprocessing preprocessing = {.height = static_cast<uint32_t>(std::stoi(arguments[2])),
                                       .width = static_cast<uint32_t>(std::stoi(arguments[3])),
                                       .windowing = static_cast<Windowing>(std::stoi(arguments[4]))};
  const auto tensor = preprocess_image(*twinfer::read_file(arguments[1], kMaxFileByteCount), preprocessing);
  if (!tensor.is_ok()) {
    fmt::print(stderr, "{}\n", tensor.get_error().message);
    return 1;
  }
  for (const float pixel : *tensor) {
    std::putchar(static_cast<int>(std::lround(255 * pixel)));
  }
  return 0;
}
