#include "bindings/glue/probe.h"

#include "bindings/error_dispatch.h"
#include "bindings/glue/completion.h"
#include "bindings/glue/point_to_point.h"

namespace libra::bindings {
namespace {

// A probe has just found the message, and the library lock has been held since.
MPI_Message take_probed_message(int source, int tag, Communicator& communicator) {
  if (source == MPI_PROC_NULL) return MPI_MESSAGE_NO_PROC;
  const Envelope envelope = create_envelope(source, tag, communicator);
  return message_table.insert({communicator.get_engine().take_message(envelope), &communicator});
}

}  // namespace

void wait_probe(int source, int tag, Communicator& communicator, MPI_Status* status) {
  if (source == MPI_PROC_NULL) return write_status(status, create_null_peer_completion(), communicator);
  const Envelope envelope = create_envelope(source, tag, communicator);
  run_blocking(communicator,
               [&] { write_status(status, communicator.get_engine().wait_probe(envelope), communicator); });
}

bool test_probe(int source, int tag, Communicator& communicator, MPI_Status* status) {
  const Ref<Communicator> reference(&communicator);  // The poll may run a user-defined operation without the lock.
  const std::optional<Completion> completion =
      source == MPI_PROC_NULL ? create_null_peer_completion()
                              : communicator.get_engine().test_probe(create_envelope(source, tag, communicator));
  if (completion) write_status(status, *completion, communicator);
  return completion.has_value();
}

void wait_matched_probe(int source, int tag, Communicator& communicator, MPI_Message& message, MPI_Status* status) {
  run_blocking(communicator, [&] {
    wait_probe(source, tag, communicator, status);
    message = take_probed_message(source, tag, communicator);
  });
}

bool test_matched_probe(int source, int tag, Communicator& communicator, MPI_Message& message, MPI_Status* status) {
  const Ref<Communicator> reference(&communicator);
  const bool is_found = test_probe(source, tag, communicator, status);
  message = is_found ? take_probed_message(source, tag, communicator) : MPI_MESSAGE_NULL;
  return is_found;
}

void receive_matched_message(const TypedBuffer& buffer, MPI_Message& message, MPI_Status* status) {
  MPI_Request request = MPI_REQUEST_NULL;
  start_matched_receive(buffer, message, request);
  wait_request(request, status);
}

void start_matched_receive(const TypedBuffer& buffer, MPI_Message& message, MPI_Request& request) {
  if (message == MPI_MESSAGE_NO_PROC) {
    write_request(&request, create_completed_request(create_null_peer_completion()), get_runtime().get_world());
  } else {
    const MessageEntry& entry = message_table.get(message, ErrorClass::kRequest, "message");
    Communicator& communicator = *entry.communicator;
    run_on_communicator(&communicator, [&] {
      write_request(&request, communicator.get_engine().start_matched_receive(buffer, entry.message), communicator);
    });
    message_table.erase(message);
  }
  message = MPI_MESSAGE_NULL;
}

}  // namespace libra::bindings
