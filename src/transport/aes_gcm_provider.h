// AES-128-GCM from the Intel Multi-Buffer Crypto library, as an OpenSSL provider for TLS records. OpenSSL 3.0 does not
// use the VAES instructions. See journal/link-queues-and-cpu.md.
#pragma once

namespace twinfer::transport {

// Loads the provider once, and returns a property query that prefers it. Thread-safe.
const char* load_aes_gcm_provider();

}  // namespace twinfer::transport
