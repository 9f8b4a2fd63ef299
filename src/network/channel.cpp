#include "network/channel.h"

namespace libra {

const char* describe_connect_error(ConnectError error) {
  switch (error) {
    case ConnectError::kRefused:
      return "connection refused";
    case ConnectError::kUnreachable:
      return "unreachable";
    case ConnectError::kKeyMismatch:
      return "the job keys differ";
    case ConnectError::kProtocol:
      break;
  }
  return "not a Libra agent of this version";
}

}  // namespace libra
