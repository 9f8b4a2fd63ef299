// The protocol between an agent and a rank that is saved as a process image.
//
//   agent                          rank
//                                  kReady                 at the end of MPI_Init; or kRefused if it can never be saved
//   kFreeze                        kFrozen or kRefused    no thread runs after kFrozen
//   kCapture, with a file          kCaptured or kRefused  the file has the image
//   kThaw                          no answer
//   kProceed                       no answer; follows a kRestore with should_wait
//
//   kHold                          kFrozen or kRefused    as kFreeze, for a rank that stays where it is in a move
//   kAdopt                         no answer              it now belongs to the next attempt
//   kThaw                          no answer              if the socket closes instead, the rank's processes end
//   kProceed                       no answer; follows a kRestore with should_wait
//
//   agent                          restorer
//   kRestore, with a file          kRestored or kRefused  the process is then frozen, or exits
//   kThaw                          no answer
//   kProceed                       no answer; follows a kRestore with should_wait
//
// The agent need not wait for an answer before it sends the next request, and may send kThaw at any time. A rank that
// refuses runs on at once, and ignores the other requests of that round.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

#include "base/file_descriptor.h"

namespace libra {

// The executable of the agent restores an image if this is its first argument, the name of the program.
inline constexpr const char* kRestorerProcessName = "libra-restore";

enum class ImageMessageKind : std::uint32_t {
  kFreeze,
  kCapture,
  kThaw,
  kRestore,
  kReady,
  kFrozen,
  kCaptured,
  kRestored,
  kRefused,
  kHold,
  kAdopt,
  kProceed,
};

// It has a fixed size, since a frozen process cannot allocate.
struct ImageMessage {
  std::string_view get_text() const { return text.data(); }

  ImageMessageKind kind = ImageMessageKind::kReady;
  // kRefused: no later round can succeed. Otherwise the cause, such as a child process, may end.
  bool is_permanent = false;
  // kRestore: the job's files are not yet rolled back, so the restorer opens none of them before kProceed.
  bool should_wait = false;
  // The agent numbers its rounds from 1, and each answer repeats the number of its request.
  std::uint64_t round = 0;
  // kCapture, kRestore: the start of the image in the file.
  std::uint64_t file_offset = 0;
  // kCaptured, kRestore: the size of the image. kFrozen: an upper bound of it.
  std::uint64_t byte_count = 0;
  // kRefused: the cause, such as "descriptor 7 is a socket". kRestore: the directory of program_files.h.
  std::array<char, 512> text{};
};

// One end of a socket pair for ImageMessage. Only create_pair allocates or throws.
class ImageSocket {
 public:
  struct Delivery {
    ImageMessage message;
    FileDescriptor file;
  };

  static std::pair<ImageSocket, ImageSocket> create_pair();
  explicit ImageSocket(FileDescriptor socket) : socket_(std::move(socket)) {}

  int get_descriptor() const { return socket_.get(); }
  // The creator of the other end. It is 0 in another PID namespace, and -1 without a connection.
  pid_t read_peer_pid() const;
  // Never blocks. Returns false if the other end is closed or the socket is full. `file` is duplicated, unless it is
  // -1.
  bool send_message(const ImageMessage& message, int file = -1) const;
  // Never blocks. Returns nothing if no message is queued or the other end is closed.
  std::optional<Delivery> receive_message();
  // Blocks. Returns nothing only if the other end is closed.
  std::optional<Delivery> wait_for_message();
  bool is_closed() const { return is_closed_; }

 private:
  FileDescriptor socket_;
  bool is_closed_ = false;
};

}  // namespace libra
