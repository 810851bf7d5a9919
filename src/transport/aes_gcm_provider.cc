#include "transport/aes_gcm_provider.h"

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/check.h"

namespace twinfer::transport {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

// Only its table of functions is used, so threads may share it.
IMB_MGR* get_manager() {
  static IMB_MGR* const kManager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    TWINFER_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    return manager;
  }();
  return kManager;
}

// A message is a nonce, one piece of associated data, any pieces of text, and the tag. Any other order fails.
struct Cipher {
  enum class Phase { kNeedsNonce, kNeedsAssociatedData, kText, kEncrypted };

  alignas(64) gcm_key_data key;
  gcm_context_data state;
  std::array<uint8_t, kNonceBytes> nonce;
  std::array<uint8_t, kTagBytes> tag;
  Phase phase = Phase::kNeedsNonce;
  bool has_key = false;
  bool has_expected_tag = false;
  bool is_encrypting = false;
};

Cipher* create_cipher(void* /*provider*/) { return new Cipher(); }

void destroy_cipher(Cipher* cipher) {
  OPENSSL_cleanse(cipher, sizeof(*cipher));
  delete cipher;
}

int get_parameters(OSSL_PARAM* parameters) {
  for (const auto& [name, value] : {std::pair<const char*, size_t>{OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
                                    {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
                                    {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagBytes},
                                    {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                    {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                    {OSSL_CIPHER_PARAM_AEAD, 1},
                                    {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}}) {
    OSSL_PARAM* parameter = OSSL_PARAM_locate(parameters, name);
    if (parameter != nullptr && OSSL_PARAM_set_size_t(parameter, value) != 1) {
      return 0;
    }
  }
  return 1;
}

int get_cipher_parameters(Cipher* cipher, OSSL_PARAM* parameters) {
  OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  if (tag == nullptr) {
    return get_parameters(parameters);
  }
  return cipher->phase == Cipher::Phase::kEncrypted ? OSSL_PARAM_set_octet_string(tag, cipher->tag.data(), kTagBytes)
                                                    : 0;
}

int set_cipher_parameters(Cipher* cipher, const OSSL_PARAM* parameters) {
  if (const OSSL_PARAM* tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (cipher->is_encrypting || tag->data == nullptr || tag->data_size != kTagBytes) {
      return 0;
    }
    std::memcpy(cipher->tag.data(), tag->data, kTagBytes);
    cipher->has_expected_tag = true;
  }
  const OSSL_PARAM* nonce_size = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_IVLEN);
  size_t byte_count = 0;
  return nonce_size == nullptr || (OSSL_PARAM_get_size_t(nonce_size, &byte_count) == 1 && byte_count == kNonceBytes)
             ? 1
             : 0;
}

template <bool kIsEncrypting>
int start_message(Cipher* cipher, const uint8_t* key, size_t key_size, const uint8_t* nonce, size_t nonce_size,
                  const OSSL_PARAM* parameters) {
  if ((key != nullptr && key_size != kKeyBytes) || (nonce != nullptr && nonce_size != kNonceBytes)) {
    return 0;
  }
  cipher->is_encrypting = kIsEncrypting;
  cipher->has_expected_tag = false;
  cipher->phase = nonce == nullptr ? Cipher::Phase::kNeedsNonce : Cipher::Phase::kNeedsAssociatedData;
  if (key != nullptr) {
    IMB_AES128_GCM_PRE(get_manager(), key, &cipher->key);
    cipher->has_key = true;
  }
  if (nonce != nullptr) {
    std::memcpy(cipher->nonce.data(), nonce, kNonceBytes);
  }
  return set_cipher_parameters(cipher, parameters);
}

// A large message has usually left the core's cache, so the next bytes are fetched while each piece is encrypted.
void encrypt_text(Cipher& cipher, uint8_t* output, const uint8_t* input, size_t byte_count) {
  constexpr size_t kPieceBytes = 2304;  // Three iterations of the library's main loop.
  constexpr size_t kPrefetchDistanceBytes = 8192;
  constexpr size_t kCacheLineBytes = 64;
  for (size_t begin = 0; begin < byte_count; begin += kPieceBytes) {
    const size_t end = std::min(begin + kPieceBytes, byte_count);
    for (size_t offset = begin; offset < end; offset += kCacheLineBytes) {
      __builtin_prefetch(input + offset + kPrefetchDistanceBytes, /*rw=*/0, /*locality=*/2);
    }
    IMB_AES128_GCM_ENC_UPDATE(get_manager(), &cipher.key, &cipher.state, output + begin, input + begin, end - begin);
  }
}

// A null `output` marks associated data.
int update_message(Cipher* cipher, uint8_t* output, size_t* output_size, size_t output_capacity, const uint8_t* input,
                   size_t input_size) {
  if (output == nullptr && cipher->has_key && cipher->phase == Cipher::Phase::kNeedsAssociatedData) {
    IMB_AES128_GCM_INIT(get_manager(), &cipher->key, &cipher->state, cipher->nonce.data(), input, input_size);
    cipher->phase = Cipher::Phase::kText;
  } else if (output == nullptr || cipher->phase != Cipher::Phase::kText || output_capacity < input_size) {
    return 0;
  } else if (cipher->is_encrypting) {
    encrypt_text(*cipher, output, input, input_size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(get_manager(), &cipher->key, &cipher->state, output, input, input_size);
  }
  *output_size = input_size;
  return 1;
}

int finish_message(Cipher* cipher, uint8_t* /*output*/, size_t* output_size, size_t /*output_capacity*/) {
  *output_size = 0;
  if (std::exchange(cipher->phase, Cipher::Phase::kNeedsNonce) != Cipher::Phase::kText) {
    return 0;
  }
  if (cipher->is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(get_manager(), &cipher->key, &cipher->state, cipher->tag.data(), kTagBytes);
    cipher->phase = Cipher::Phase::kEncrypted;
    return 1;
  }
  std::array<uint8_t, kTagBytes> tag{};
  IMB_AES128_GCM_DEC_FINALIZE(get_manager(), &cipher->key, &cipher->state, tag.data(), kTagBytes);
  return cipher->has_expected_tag && CRYPTO_memcmp(tag.data(), cipher->tag.data(), kTagBytes) == 0 ? 1 : 0;
}

template <typename Function>
OSSL_DISPATCH create_entry(int function_id, Function* function) {
  return {function_id, reinterpret_cast<void (*)()>(function)};
}

// Without VAES, OpenSSL's own implementation is as fast.
const OSSL_ALGORITHM* query_operation(void* /*provider*/, int operation_id, int* is_uncached) {
  static const std::array kFunctions = {create_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
                                        create_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
                                        create_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, start_message<true>),
                                        create_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, start_message<false>),
                                        create_entry(OSSL_FUNC_CIPHER_UPDATE, update_message),
                                        create_entry(OSSL_FUNC_CIPHER_FINAL, finish_message),
                                        create_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_parameters),
                                        create_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_cipher_parameters),
                                        create_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_cipher_parameters),
                                        OSSL_DISPATCH{}};
  static const std::array kCiphers = {OSSL_ALGORITHM{"id-aes128-GCM", "provider=twinfer", kFunctions.data(), nullptr},
                                      OSSL_ALGORITHM{}};
  *is_uncached = 0;
  constexpr uint64_t kRequiredFeatures = IMB_CPUFLAGS_AVX512_T2 | IMB_FEATURE_SELF_TEST_PASS;
  const bool is_usable = (get_manager()->features & kRequiredFeatures) == kRequiredFeatures;
  return operation_id == OSSL_OP_CIPHER && is_usable ? kCiphers.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** /*provider*/) {
  static const std::array kFunctions = {create_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_operation),
                                        OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  return 1;
}

}  // namespace

const char* load_aes_gcm_provider() {
  static OSSL_PROVIDER* const kProvider = [] {
    // The default provider goes first, so that only the returned query selects this one.
    TWINFER_CHECK(OSSL_PROVIDER_available(nullptr, "default") == 1);
    TWINFER_CHECK(OSSL_PROVIDER_add_builtin(nullptr, "twinfer", initialize_provider) == 1);
    return OSSL_PROVIDER_try_load(nullptr, "twinfer", /*retain_fallbacks=*/1);
  }();
  TWINFER_CHECK(kProvider != nullptr);
  return "?provider=twinfer";
}

}  // namespace twinfer::transport
