// Records MPI errors, and what later calls return after one.
#pragma once

#include <string>

namespace audit {

// Selects MPI_ERRORS_RETURN. After an error the rank ends through MPI_Abort if `uses_abort`, or else through _exit.
void start_error_recording(bool uses_abort);
void stop_error_recording();

std::string get_class_name(int error_code);
std::string get_error_text(int error_code);

// Ends the rank unless `error_code` is MPI_SUCCESS.
void check_result(int error_code, const char* function_name);

}  // namespace audit

#define CALL_MPI(function, ...) audit::check_result(function(__VA_ARGS__), #function)
