#include "bindings/glue/info.h"

#include <filesystem>
#include <fstream>

#include "bindings/arguments.h"
#include "bindings/glue/environment.h"

namespace libra::bindings {
namespace {

InfoEntries& read_mutable_info(MPI_Info handle) { return info_table.get(handle, ErrorClass::kInfo, "info"); }

template <typename Entries>
auto find_entry(Entries& info, std::string_view key) {
  if (key.empty() || key.size() >= MPI_MAX_INFO_KEY) {
    throw_error(ErrorClass::kInfoKey, "key has {} characters; expected 1 to {}", key.size(), MPI_MAX_INFO_KEY - 1);
  }
  return std::ranges::find(info, key, &InfoEntries::value_type::first);
}

const std::string* find_value(MPI_Info handle, std::string_view key) {
  const InfoEntries& info = read_existing_info(handle, "info");
  const auto entry = find_entry(info, key);
  return entry != info.end() ? &entry->second : nullptr;
}

}  // namespace

Hints create_environment_info() {
  std::error_code error;
  Hints info{{"host", get_processor_name()},
             {"wdir", std::filesystem::current_path(error)},
             {"mpi_memory_alloc_kinds", "mpi,system"}};
  std::ifstream command_line("/proc/self/cmdline");
  std::getline(command_line, info["command"], '\0');
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    info["argv"] += info["argv"].empty() ? argument : " " + argument;
  }
  for (auto& [key, value] : info) value.resize(std::min<std::size_t>(value.size(), MPI_MAX_INFO_VAL - 1));
  return info;
}

void free_info(MPI_Info& handle) {
  read_mutable_info(handle);
  info_table.erase(std::exchange(handle, MPI_INFO_NULL));
}

void set_info_value(MPI_Info handle, std::string_view key, std::string_view value) {
  InfoEntries& info = read_mutable_info(handle);
  if (value.size() >= MPI_MAX_INFO_VAL) {
    throw_error(ErrorClass::kInfoValue, "value has {} characters; the limit is {}", value.size(), MPI_MAX_INFO_VAL - 1);
  }
  const auto entry = find_entry(info, key);
  (entry != info.end() ? *entry : info.emplace_back(key, "")).second = value;
}

void delete_info_value(MPI_Info handle, std::string_view key) {
  InfoEntries& info = read_mutable_info(handle);
  const auto entry = find_entry(info, key);
  if (entry == info.end()) throw_error(ErrorClass::kInfoNoKey, "key = '{}' is not set", key);
  info.erase(entry);
}

bool get_info_value(MPI_Info handle, std::string_view key, int max_length, char* value) {
  check_pointer(value, "value");
  const std::string* text = find_value(handle, key);
  if (text != nullptr) write_string(value, *text, std::size_t{1} + max_length);
  return text != nullptr;
}

bool get_info_string(MPI_Info handle, std::string_view key, int& capacity, char* value) {
  read_length(capacity, "buflen");
  const std::string* text = find_value(handle, key);
  if (text == nullptr) return false;
  if (capacity > 0) write_string(&dereference(value, "value"), *text, capacity);
  capacity = static_cast<int>(text->size()) + 1;
  return true;
}

bool get_info_value_length(MPI_Info handle, std::string_view key, int& length) {
  const std::string* text = find_value(handle, key);
  if (text != nullptr) length = static_cast<int>(text->size());
  return text != nullptr;
}

std::string get_info_key(MPI_Info handle, int index) {
  const InfoEntries& info = read_existing_info(handle, "info");
  if (index < 0 || index >= std::ssize(info)) {
    throw_error(ErrorClass::kArgument, "n = {} is not an index of the {} keys", index, info.size());
  }
  return info[index].first;
}

}  // namespace libra::bindings
