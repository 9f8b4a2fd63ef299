// The buffer that the program attaches for MPI_Bsend.
//
// Only its size is used: it limits the copies of pending messages, which are on the heap. A message that fits by the
// standard's arithmetic therefore never fails through fragmentation, and the attached pages stay untouched.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "datatype/typed_buffer.h"
#include "p2p/request.h"

namespace libra::bindings {

// Returns the packed bytes of `buffer`.
Bytes pack_buffer(const TypedBuffer& buffer);

class BsendBuffer {
 public:
  bool is_attached() const { return attachment_.has_value(); }
  void attach(void* address, std::int64_t byte_count);
  // Flushes, and returns the address and size.
  std::tuple<void*, std::int64_t> detach();

  void send(const TypedBuffer& buffer, const Envelope& envelope);
  // Waits until the earlier messages need no copy here.
  void flush();
  Ref<Request> start_flush();

 private:
  struct Attachment {
    void* address;
    std::int64_t byte_count;
  };

  struct PendingSend {
    Ref<Request> request;
    Bytes storage;
    std::int64_t byte_count;
  };

  bool has_space(std::int64_t byte_count) const;
  void reserve_space(std::int64_t byte_count);
  void release_completed_sends();
  Bytes take_storage(std::size_t byte_count);

  std::optional<Attachment> attachment_;
  std::vector<PendingSend> pending_sends_;
  Bytes spare_storage_;  // Of the last completed send. Reusing it saves the page faults of a long message.
  std::int64_t used_byte_count_ = 0;
  std::int64_t release_threshold_ = 0;  // Doubling it keeps the scans for completed sends at O(1) per send.
};

}  // namespace libra::bindings
