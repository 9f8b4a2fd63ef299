#include "network/crypto.h"

#include <sodium.h>

#include "base/error.h"

namespace libra {
namespace {

void initialize_sodium() {
  static const int status = ::sodium_init();
  LIBRA_ASSERT(status >= 0);
}

const unsigned char* get_characters(ByteView bytes) { return reinterpret_cast<const unsigned char*>(bytes.data()); }

}  // namespace

Digest generate_random_digest() {
  initialize_sodium();
  Digest digest;
  ::randombytes_buf(digest.data(), digest.size());
  return digest;
}

Digest compute_digest(const Digest& key, ByteView input) {
  initialize_sodium();
  Digest digest;
  ::crypto_generichash(digest.data(), digest.size(), get_characters(input), input.size(), key.data(), key.size());
  return digest;
}

bool are_digests_equal(const Digest& left, const Digest& right) {
  return ::crypto_verify_32(left.data(), right.data()) == 0;
}

}  // namespace libra
