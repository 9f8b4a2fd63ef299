#include "bindings/arguments.h"

namespace libra::bindings {

void throw_invalid_value(ErrorClass error_class, const char* parameter, std::int64_t value, const char* problem) {
  throw_error(error_class, "{} = {} {}", parameter, value, problem);
}

void throw_null_pointer(const char* parameter) {
  throw_error(ErrorClass::kArgument, "{} is a null pointer", parameter);
}

void throw_invalid_rank(ErrorClass error_class, const char* parameter, int rank, const Communicator& communicator) {
  throw_error(error_class, "{} = {} is not a rank of {}, which has {} ranks", parameter, rank,
              describe_context(communicator.get_engine(), communicator.get_context()), communicator.get_peer_count());
}

int read_root(int root, const char* parameter, const Communicator& communicator) {
  const bool is_in_root_group = communicator.is_intercommunicator() && (root == MPI_ROOT || root == MPI_PROC_NULL);
  if (!is_peer_rank(root, communicator) && !is_in_root_group) {
    throw_invalid_rank(ErrorClass::kRoot, parameter, root, communicator);
  }
  return root;
}

void write_string(char* output, std::string_view text, std::size_t capacity, int* length) {
  const std::size_t copied_length = text.copy(output, capacity - 1);
  output[copied_length] = '\0';
  if (length != nullptr) *length = static_cast<int>(copied_length);
}

}  // namespace libra::bindings
