#include "bindings/error_codes.h"

#include <mpix.h>

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "bindings/error_class_texts.h"

namespace libra::bindings {
namespace {

constexpr int kClassIndexCount = 64;
constexpr int kDeadlockIndex = kClassIndexCount - 1;
constexpr int kFirstRaisedCode = 1024;  // above the classes of the tool interface
constexpr std::size_t kTextSlotCount = (MPI_ERR_LASTCODE + 1 - kFirstRaisedCode) / kClassIndexCount;

struct TextRing {
  std::vector<std::string> texts;
  std::size_t insertion_count = 0;
};

struct UserCode {
  int error_class;
  std::string text;
};

std::array<TextRing, kClassIndexCount> raised_texts;
std::string in_status_text;
std::map<int, UserCode> user_codes;
int last_used_code = MPIX_ERR_DEADLOCK;

const std::string* find_raised_text(int code) {
  if (code < kFirstRaisedCode || code > MPI_ERR_LASTCODE) return nullptr;
  const std::vector<std::string>& texts = raised_texts[code % kClassIndexCount].texts;
  const std::size_t slot = (code - kFirstRaisedCode) / kClassIndexCount;
  return slot < texts.size() ? &texts[slot] : nullptr;
}

UserCode& get_user_code(int code, const char* parameter) {
  const auto entry = user_codes.find(code);
  if (entry == user_codes.end()) {
    throw_error(ErrorClass::kArgument, "{} = {} is not a code or class that the program added", parameter, code);
  }
  return entry->second;
}

void erase_user_code(int code, const char* parameter, bool is_class) {
  const UserCode& entry = get_user_code(code, parameter);
  if ((entry.error_class == code) != is_class) {
    throw_error(ErrorClass::kArgument, "{} = {} is an error {}", parameter, code, is_class ? "code" : "class");
  }
  const auto is_member = [&](const auto& item) { return item.first != code && item.second.error_class == code; };
  if (!entry.text.empty() || std::ranges::any_of(user_codes, is_member)) {
    throw_error(ErrorClass::kOther, "{} = {} still has an error string or error codes", parameter, code);
  }
  user_codes.erase(code);
  last_used_code = user_codes.empty() ? MPIX_ERR_DEADLOCK : user_codes.rbegin()->first;
}

}  // namespace

int create_error_code(ErrorClass error_class, const std::string& text) {
  const int class_index = error_class == ErrorClass::kDeadlock ? kDeadlockIndex : static_cast<int>(error_class);
  TextRing& ring = raised_texts.at(class_index);
  std::size_t slot = std::ranges::find(ring.texts, text) - ring.texts.begin();
  if (slot == ring.texts.size()) {
    slot = ring.insertion_count++ % kTextSlotCount;
    ring.texts.resize(std::min(ring.insertion_count, kTextSlotCount));
    ring.texts[slot] = text;
  }
  return kFirstRaisedCode + static_cast<int>(slot) * kClassIndexCount + class_index;
}

void set_in_status_text(std::string text) { in_status_text = std::move(text); }

bool is_error_code(int code) {
  return find_class_text(code) != nullptr || find_raised_text(code) != nullptr || user_codes.contains(code);
}

int get_error_class(int code) {
  if (!is_error_code(code)) throw_error(ErrorClass::kArgument, "errorcode = {} is not an error code", code);
  if (find_class_text(code) != nullptr) return code;
  if (code > MPI_ERR_LASTCODE) return user_codes.at(code).error_class;
  return code % kClassIndexCount == kDeadlockIndex ? MPIX_ERR_DEADLOCK : code % kClassIndexCount;
}

std::string get_error_string(int code) {
  const int error_class = get_error_class(code);
  if (code == MPI_ERR_IN_STATUS && !in_status_text.empty()) return in_status_text;
  if (code > MPIX_ERR_DEADLOCK) return user_codes.at(code).text;
  return code == error_class ? find_class_text(code) : *find_raised_text(code);
}

int add_error_class() {
  const int error_class = ++last_used_code;
  user_codes[error_class] = {error_class};
  return error_class;
}

int add_error_code(int error_class) {
  if (error_class == MPI_SUCCESS || !is_error_code(error_class) || get_error_class(error_class) != error_class) {
    throw_error(ErrorClass::kArgument, "errorclass = {} is not an error class", error_class);
  }
  user_codes[++last_used_code] = {error_class};
  return last_used_code;
}

void add_error_string(int code, std::string_view text) {
  if (text.size() >= MPI_MAX_ERROR_STRING) {
    throw_error(ErrorClass::kArgument, "string has {} characters; the limit is {}", text.size(),
                MPI_MAX_ERROR_STRING - 1);
  }
  get_user_code(code, "errorcode").text = text;
}

void remove_error_class(int error_class) { erase_user_code(error_class, "errorclass", true); }

void remove_error_code(int code) { erase_user_code(code, "errorcode", false); }

void remove_error_string(int code) { get_user_code(code, "errorcode").text.clear(); }

const int& get_last_used_code() { return last_used_code; }

}  // namespace libra::bindings
