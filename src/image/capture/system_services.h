// What the C library keeps from its use of the system's name service and log. It replaces such a connection when that
// fails, and asks the service when such a cache lacks an entry, so neither needs to work after a restore.
#pragma once

#include <string_view>

namespace libra::image {

// Whether the socket is connected to sssd or to the system log.
bool is_service_connection(int descriptor);
// Whether a frozen thread has sent a request on it, and has not read the reply.
bool has_pending_request(int descriptor);

// Whether the mapped file is a cache of sssd or nscd, which they change at any time.
bool is_service_cache(std::string_view path);

}  // namespace libra::image
