#include "transport/cross_memory.h"

#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/uio.h>

namespace libra {

// The token proves that a process id means the same process to the reader, who may be in another pid namespace.
void offer_cross_memory(RankStatus& status) {
  static std::uint64_t token = 0;
  if (token == 0 && ::getrandom(&token, sizeof token, 0) != sizeof token) return;
  ::prctl(PR_SET_PTRACER, ::getppid());
  status.identity = {::getpid(), &token, token};
}

bool read_cross_memory(const RankStatus& owner, std::uintptr_t address, MutableByteView output) {
  std::uint64_t token = 0;
  const iovec local[] = {{&token, sizeof token}, {output.data(), output.size()}};
  const iovec remote[] = {{owner.identity.token_address, sizeof token},
                          {reinterpret_cast<void*>(address), output.size()}};
  const ssize_t byte_count = ::process_vm_readv(owner.identity.process_id, local, 2, remote, 2, 0);
  return byte_count == static_cast<ssize_t>(sizeof token + output.size()) && token == owner.identity.token &&
         !owner.has_error.load();
}

}  // namespace libra
