#pragma once

namespace libra {

enum class SendMode {
  kStandard,     // may complete from the send buffer; also serves ready mode
  kOverlapped,   // like kStandard, for a program that posts its receives before it waits
  kSynchronous,  // completes only after a receive has matched it
  kBuffered,     // like kStandard, but uses the send buffer at once and ignores --strict-send
  kLibrary,      // eager or rendezvous; never uses the send buffer and ignores --strict-send
};

}  // namespace libra
