#include "mpi/support/mpi_test.h"

namespace libra::test {
namespace {

thread_local bool is_error_expected = false;

void handle_error(MPI_Comm* /*communicator*/, int* code, ...) {
  if (!is_error_expected) ADD_FAILURE() << "unexpected MPI error: " << get_error_string(*code);
}

}  // namespace

int get_rank(MPI_Comm communicator) {
  int rank = -1;
  MPI_Comm_rank(communicator, &rank);
  return rank;
}

int get_size(MPI_Comm communicator) {
  int size = -1;
  MPI_Comm_size(communicator, &size);
  return size;
}

int get_next_rank() { return (get_rank() + 1) % get_size(); }

int get_previous_rank() { return (get_rank() + get_size() - 1) % get_size(); }

int get_error_class(int code) {
  int error_class = -1;
  MPI_Error_class(code, &error_class);
  return error_class;
}

std::string get_error_string(int code) {
  char text[MPI_MAX_ERROR_STRING];
  int length = 0;
  MPI_Error_string(code, text, &length);
  return {text, static_cast<std::size_t>(length)};
}

testing::AssertionResult check_error(const std::function<int()>& call, int expected_class,
                                     const std::string& expected_text) {
  is_error_expected = true;
  const int code = call();
  is_error_expected = false;
  const std::string text = get_error_string(code);
  if (get_error_class(code) == expected_class && text.find(expected_text) != std::string::npos)
    return testing::AssertionSuccess();
  return testing::AssertionFailure() << "got class " << get_error_class(code) << " with the text '" << text << "'";
}

void install_test_error_handler() {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Comm_create_errhandler(handle_error, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, handler);
  MPI_Errhandler_free(&handler);
}

}  // namespace libra::test
