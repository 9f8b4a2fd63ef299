#include "bindings/fortran/strings.h"

#include <algorithm>

#include "bindings/arguments.h"
#include "bindings/fortran/handles.h"
#include "bindings/glue/checkpoint.h"

namespace libra::bindings::fortran {
namespace {

void write_padded_string(char* output, std::size_t output_length, std::string_view text) {
  std::fill(output + text.copy(output, output_length), output + output_length, ' ');
}

// A negative `max_length` stays, for the C call to reject.
int limit_length(int max_length, std::size_t string_length) {
  return static_cast<int>(std::min<std::int64_t>(max_length, std::min<std::size_t>(string_length, MPI_MAX_INFO_VAL)));
}

}  // namespace

std::string trim_string(const char* text, std::size_t length) {
  return {text, std::string_view(text, length).find_last_not_of(' ') + 1};
}

std::string strip_string(const char* text, std::size_t length) {
  std::string result = trim_string(text, length);
  result.erase(0, result.find_first_not_of(' '));
  return result;
}

StringOutput::StringOutput(char* output, std::size_t output_length, std::size_t capacity, int* result_length)
    : output_(output), output_length_(output_length), result_length_(result_length), text_(capacity, ' ') {}

StringOutput::~StringOutput() {
  const std::size_t length = text_.find('\0');
  if (length == std::string::npos) return;
  write_padded_string(output_, output_length_, {text_.data(), length});
  if (result_length_ != nullptr) *result_length_ = static_cast<int>(std::min(length, output_length_));
}

int get_info_value(const int* info, const char* key, const int* max_length, char* value, int* flag,
                   std::size_t key_length, std::size_t value_length) {
  return PMPI_Info_get(to_handle<MPI_Info>(*info), strip_string(key, key_length).c_str(),
                       limit_length(*max_length, value_length), StringOutput(value, value_length, MPI_MAX_INFO_VAL),
                       flag);
}

int get_info_string(const int* info, const char* key, int* length, char* value, int* flag, std::size_t key_length,
                    std::size_t value_length) {
  int capacity = limit_length(*length, value_length);
  if (capacity > 0) ++capacity;
  const int code = PMPI_Info_get_string(to_handle<MPI_Info>(*info), strip_string(key, key_length).c_str(), &capacity,
                                        StringOutput(value, value_length, MPI_MAX_INFO_VAL), flag);
  if (code == MPI_SUCCESS && *flag != 0) *length = capacity - 1;
  return code;
}

int get_checkpoint_directory(char* path, const int* max_length, std::size_t path_length) {
  const std::size_t capacity = std::min<std::size_t>(read_length(*max_length, "max_length"), path_length);
  const std::string directory = get_runtime().get_checkpointer().get_directory();
  if (directory.size() > capacity) {
    throw_error(ErrorClass::kArgument, "the path has {} characters, but max_length = {} and len(path) = {}",
                directory.size(), *max_length, path_length);
  }
  write_padded_string(path, path_length, directory);
  return MPI_SUCCESS;
}

}  // namespace libra::bindings::fortran
