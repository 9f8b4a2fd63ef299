// A Fortran string has a fixed length, which follows the other arguments, and is padded with blanks.
#pragma once

#include <mpi.h>

#include <string>
#include <string_view>

namespace libra::bindings::fortran {

// Removes trailing blanks.
std::string trim_string(const char* text, std::size_t length);
// Removes leading blanks too, as the standard requires for the keys and values of an info object.
std::string strip_string(const char* text, std::size_t length);

// Stands for a C string of `capacity` bytes. If the call writes it, the destructor copies it to the Fortran string and
// limits `result_length` to the characters that fit.
class StringOutput {
 public:
  StringOutput(char* output, std::size_t output_length, std::size_t capacity, int* result_length = nullptr);
  StringOutput(const StringOutput&) = delete;
  StringOutput& operator=(const StringOutput&) = delete;
  ~StringOutput();

  operator char*() { return text_.data(); }

 private:
  char* output_;
  std::size_t output_length_;
  int* result_length_;
  std::string text_;  // has no terminator until the call writes it
};

// The calls whose length argument counts the terminator in C, or may exceed the Fortran string.
int get_info_value(const int* info, const char* key, const int* max_length, char* value, int* flag,
                   std::size_t key_length, std::size_t value_length);
int get_info_string(const int* info, const char* key, int* length, char* value, int* flag, std::size_t key_length,
                    std::size_t value_length);
int get_checkpoint_directory(char* path, const int* max_length, std::size_t path_length);

}  // namespace libra::bindings::fortran
