#include "bindings/glue/point_to_point.h"

namespace libra::bindings {

// Here and below the send starts first: if it is refused, no receive stays posted.
void exchange_messages(const TypedBuffer& input, int destination, int send_tag, const TypedBuffer& output, int source,
                       int receive_tag, Communicator& communicator, MPI_Status* status) {
  const Ref<Request> send = start_send<SendMode::kOverlapped>(input, destination, send_tag, communicator);
  const Ref<Request> receive = start_receive(output, source, receive_tag, communicator);
  if (send->is_complete()) return finish_request(*receive, communicator, status);
  run_blocking(communicator, [&] {
    communicator.get_engine().wait_all(std::array{receive.get(), send.get()});
    finish_request(*receive, communicator, status);
  });
}

Ref<Request> start_exchange(const TypedBuffer& input, int destination, int send_tag, const TypedBuffer& output,
                            int source, int receive_tag, Communicator& communicator, Bytes input_storage) {
  const Ref<Request> send = start_send<SendMode::kOverlapped>(input, destination, send_tag, communicator);
  Ref<Request> receive = start_receive(output, source, receive_tag, communicator);
  if (send->is_complete()) return receive;
  return join_requests(communicator.get_engine(), {receive, send}, std::move(input_storage));
}

void exchange_in_place(const TypedBuffer& buffer, int destination, int send_tag, int source, int receive_tag,
                       Communicator& communicator, MPI_Status* status) {
  finish_request(*start_exchange_in_place(buffer, destination, send_tag, source, receive_tag, communicator),
                 communicator, status);
}

Ref<Request> start_exchange_in_place(const TypedBuffer& buffer, int destination, int send_tag, int source,
                                     int receive_tag, Communicator& communicator) {
  Bytes copy = destination != MPI_PROC_NULL ? pack_buffer(buffer) : Bytes();
  const TypedBuffer input = TypedBuffer::from_bytes(copy.data(), std::ssize(copy));
  return start_exchange(input, destination, send_tag, buffer, source, receive_tag, communicator, std::move(copy));
}

}  // namespace libra::bindings
