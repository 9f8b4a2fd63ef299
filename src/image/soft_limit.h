#pragma once

#include <sys/resource.h>

#include <algorithm>

#include "image/system_call.h"

namespace libra::image {

// Sets at most the hard limit, and returns the previous value.
inline rlim_t exchange_soft_limit(int resource, rlim_t value) {
  rlimit limit{};
  invoke_system_call(SYS_prlimit64, 0, resource, nullptr, &limit);
  const rlimit new_limit{std::min(value, limit.rlim_max), limit.rlim_max};
  invoke_system_call(SYS_prlimit64, 0, resource, &new_limit, nullptr);
  return limit.rlim_cur;
}

}  // namespace libra::image
