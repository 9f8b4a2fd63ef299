// Sends and receives. Ranks are those of the communicator. The per-message functions are inline for the fast path.
#pragma once

#include "bindings/error_dispatch.h"
#include "bindings/glue/buffering.h"
#include "bindings/glue/status.h"
#include "bindings/request_handles.h"
#include "bindings/request_set.h"
#include "collective/block_buffer.h"

namespace libra::bindings {

// `rank` is not MPI_PROC_NULL.
inline Envelope create_envelope(int rank, int tag, const Communicator& communicator) {
  return {communicator.get_context(), rank == MPI_ANY_SOURCE ? kAnySource : communicator.get_peer_world_rank(rank),
          tag};
}

inline Completion create_null_peer_completion() { return {.source = MPI_PROC_NULL}; }

// Runs a part of a call that may block. Meanwhile another thread may free the communicator and its handle.
template <typename Function>
void run_blocking(Communicator& communicator, const Function& function) {
  const Ref<Communicator> reference(&communicator);
  run_on_communicator(&communicator, function);
}

// Waits for the request of a blocking call, writes its status and throws its error.
inline void finish_request(Request& request, Communicator& communicator, MPI_Status* status) {
  const auto report_completion = [&] {
    const Completion& completion = request.get_completion();
    write_status(status, completion, communicator);
    if (completion.error) throw Error(*completion.error);
  };
  if (request.is_complete()) return report_completion();
  run_blocking(communicator, [&] {
    communicator.get_engine().wait(request);
    report_completion();
  });
}

template <SendMode kMode>
inline Ref<Request> start_send(const TypedBuffer& buffer, int destination, int tag, Communicator& communicator) {
  if (destination == MPI_PROC_NULL) return create_completed_request();
  const Envelope envelope = create_envelope(destination, tag, communicator);
  if constexpr (kMode != SendMode::kBuffered) return communicator.get_engine().start_send(buffer, envelope, kMode);
  select_bsend_buffer(communicator).send(buffer, envelope);
  return create_completed_request();
}

template <SendMode kMode>
void send_message(const TypedBuffer& buffer, int destination, int tag, Communicator& communicator) {
  finish_request(*start_send<kMode>(buffer, destination, tag, communicator), communicator, MPI_STATUS_IGNORE);
}

inline Ref<Request> start_receive(const TypedBuffer& buffer, int source, int tag, Communicator& communicator) {
  if (source == MPI_PROC_NULL) return create_completed_request(create_null_peer_completion());
  return communicator.get_engine().start_receive(buffer, create_envelope(source, tag, communicator));
}

inline void receive_message(const TypedBuffer& buffer, int source, int tag, Communicator& communicator,
                            MPI_Status* status) {
  finish_request(*start_receive(buffer, source, tag, communicator), communicator, status);
}

// The request's entry keeps the communicator alive.
template <auto kStartTransfer>
Ref<PersistentOperation> prepare_transfer(const RetainedBuffer& buffer, int rank, int tag, Communicator& communicator) {
  return create_persistent_operation([=, &communicator] { return kStartTransfer(buffer, rank, tag, communicator); });
}

template <SendMode kMode>
inline constexpr auto prepare_send = prepare_transfer<start_send<kMode>>;
inline constexpr auto prepare_receive = prepare_transfer<start_receive>;

void exchange_messages(const TypedBuffer& input, int destination, int send_tag, const TypedBuffer& output, int source,
                       int receive_tag, Communicator& communicator, MPI_Status* status);
Ref<Request> start_exchange(const TypedBuffer& input, int destination, int send_tag, const TypedBuffer& output,
                            int source, int receive_tag, Communicator& communicator, Bytes input_storage = {});
void exchange_in_place(const TypedBuffer& buffer, int destination, int send_tag, int source, int receive_tag,
                       Communicator& communicator, MPI_Status* status);
Ref<Request> start_exchange_in_place(const TypedBuffer& buffer, int destination, int send_tag, int source,
                                     int receive_tag, Communicator& communicator);

}  // namespace libra::bindings
