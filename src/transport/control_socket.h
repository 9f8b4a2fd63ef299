#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/codec.h"
#include "base/file_descriptor.h"

namespace libra {

// The environment variables through which a rank inherits its descriptors from the agent.
inline constexpr const char* kSegmentDescriptorVariable = "LIBRA_SEGMENT_FD";
inline constexpr const char* kDoorbellDescriptorVariable = "LIBRA_DOORBELL_FD";
inline constexpr const char* kControlDescriptorVariable = "LIBRA_CONTROL_FD";

enum class ControlService : std::uint8_t { kTermination, kCheckpoint, kDeadlock, kAttachment, kLink };

// One message between a rank and its agent. Each service defines the encoding of its body.
struct ControlMessage {
  ControlService service;
  Bytes body;
  FileDescriptor attachment;
};

// The body of kTermination: the rank is about to exit through MPI_Abort or a fatal error handler.
struct TerminationNotice {
  bool is_abort = false;
  int exit_status = 1;
  ErrorClass error_class = ErrorClass::kOther;
  std::string text;

  LIBRA_FIELDS(is_abort, exit_status, error_class, text)
};

// One end of the socket pair between a rank and its agent. Bodies can have any size. Neither end needs a free
// descriptor for a body, unless it is above 128 KiB and sent without `should_block`.
class ControlSocket {
 public:
  static std::pair<ControlSocket, ControlSocket> create_pair();
  explicit ControlSocket(FileDescriptor socket) : socket_(std::move(socket)) {}

  int get_descriptor() const { return socket_.get(); }
  // Returns false if the other end is closed or, without `should_block`, if the socket is full.
  // `attachment` is a descriptor to duplicate into the receiver, or -1.
  bool send_message(ControlService service, ByteView body, int attachment = -1, bool should_block = true) const;
  // Sends a message with an empty body. It neither allocates nor throws, and sets errno if it returns false.
  bool send_descriptor(ControlService service, int attachment) const;
  // Never blocks. Returns nothing if no message is queued or the other end is closed.
  std::optional<ControlMessage> receive_message();
  bool is_closed() const { return is_closed_; }

 private:
  FileDescriptor socket_;
  std::map<ControlService, Bytes> partial_bodies_;
  bool is_closed_ = false;
};

}  // namespace libra
