#pragma once

#include "bindings/communicator_handles.h"

namespace libra::bindings {

inline BsendBuffer process_bsend_buffer;

inline void attach_process_buffer(void* address, std::int64_t size) { process_bsend_buffer.attach(address, size); }
inline auto detach_process_buffer() { return process_bsend_buffer.detach(); }
inline void flush_process_buffer() { process_bsend_buffer.flush(); }
inline Ref<Request> start_process_buffer_flush() { return process_bsend_buffer.start_flush(); }

inline BsendBuffer& get_own_buffer(Communicator& communicator) { return get_state(communicator).bsend_buffer; }

inline void attach_communicator_buffer(Communicator& communicator, void* address, std::int64_t size) {
  get_own_buffer(communicator).attach(address, size);
}
inline auto detach_communicator_buffer(Communicator& communicator) { return get_own_buffer(communicator).detach(); }
inline void flush_communicator_buffer(Communicator& communicator) { get_own_buffer(communicator).flush(); }
inline Ref<Request> start_communicator_buffer_flush(Communicator& communicator) {
  return get_own_buffer(communicator).start_flush();
}

// Returns the buffer that a buffered send on `communicator` uses.
inline BsendBuffer& select_bsend_buffer(Communicator& communicator) {
  return get_own_buffer(communicator).is_attached() ? get_own_buffer(communicator) : process_bsend_buffer;
}

}  // namespace libra::bindings
