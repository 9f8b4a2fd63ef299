#pragma once

#include <mpi.h>

#include "bindings/handle_table.h"
#include "communicator/communicator.h"
#include "p2p/engine.h"

namespace libra::bindings {

// What MPI_Start does for a persistent request.
class PersistentOperation : public RefCounted {
 public:
  virtual Ref<Request> start() = 0;
};

// `start_function` returns a Ref<Request>, and must hold references to the objects that it uses.
template <typename Function>
Ref<PersistentOperation> create_persistent_operation(Function start_function) {
  struct Adapter final : PersistentOperation {
    explicit Adapter(Function function) : function(std::move(function)) {}
    Ref<Request> start() override { return function(); }
    Function function;
  };
  return make_ref<Adapter>(std::move(start_function));
}

struct RequestEntry {
  Ref<Request> request;            // null while a persistent request is inactive
  Ref<Communicator> communicator;  // translates the source and selects the error handler; null if generalized
  Ref<PersistentOperation> persistent_operation;

  bool is_generalized() const { return !communicator; }
};

struct MessageEntry {
  MatchedMessage message;
  Ref<Communicator> communicator;
};

inline HandleTable<MPI_Request, RequestEntry, HandleKind::kRequest> request_table;
inline HandleTable<MPI_Message, MessageEntry, HandleKind::kMessage> message_table;

inline RequestEntry& read_request(MPI_Request handle, const char* parameter) {
  return request_table.get(handle, ErrorClass::kRequest, parameter);
}

[[gnu::always_inline]] inline void write_request(MPI_Request* output, Ref<Request>&& request,
                                                 Communicator& communicator) {
  *output = request_table.insert({std::move(request), &communicator, {}});
}

inline void write_request(MPI_Request* output, Ref<PersistentOperation> operation, Communicator& communicator) {
  *output = request_table.insert({{}, &communicator, std::move(operation)});
}

}  // namespace libra::bindings
