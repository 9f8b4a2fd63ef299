// For test programs in C and in C++.
#pragma once

#include <mpi.h>

struct ErrorDescription {
  int error_class;
  char text[MPI_MAX_ERROR_STRING];
};

static inline struct ErrorDescription describe_error_code(int code) {
  struct ErrorDescription description = {0};
  int length = 0;
  MPI_Error_string(code, description.text, &length);
  MPI_Error_class(code, &description.error_class);
  return description;
}
