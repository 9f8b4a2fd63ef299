// Apart from crypto.cpp, so that the MPI library links no other part of libsodium.
#include <sodium.h>

#include "network/crypto.h"

namespace libra {

std::uint64_t compute_short_mac(const Digest& key, ByteView input) {
  std::uint64_t mac = 0;
  ::crypto_shorthash_siphash24(reinterpret_cast<unsigned char*>(&mac),
                               reinterpret_cast<const unsigned char*>(input.data()), input.size(), key.data());
  return mac;
}

}  // namespace libra
