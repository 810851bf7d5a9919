// A signature is kSignatureMagic, the signer's PEM certificates, a zero byte, and the key's signature (with its default
// digest) of kSignatureMagic and the record. The prefix separates records from everything that TLS signs.
#pragma once

#include <string_view>

namespace twinfer::identity {

constexpr std::string_view kSignatureMagic = "twinfer signature 1\n";

}  // namespace twinfer::identity
