// Error codes and their texts.
//
// A raised error gets a code below MPI_ERR_LASTCODE that encodes its class and one of 240 text slots of that class, so
// memory is bounded, the class stays right forever, and the text stays until 240 newer errors of the class differ from
// it. Classes and codes that the program adds lie above MPIX_ERR_DEADLOCK.
#pragma once

#include <string>
#include <string_view>

#include "base/error.h"

namespace libra::bindings {

int create_error_code(ErrorClass error_class, const std::string& text);
// Programs compare return values with MPI_ERR_IN_STATUS itself, so that code has the text of its latest use.
void set_in_status_text(std::string text);

bool is_error_code(int code);
int get_error_class(int code);
std::string get_error_string(int code);

int add_error_class();
int add_error_code(int error_class);
void add_error_string(int code, std::string_view text);
void remove_error_class(int error_class);
void remove_error_code(int code);
void remove_error_string(int code);

// The value of the attribute MPI_LASTUSEDCODE.
const int& get_last_used_code();

}  // namespace libra::bindings
