// Replaces functions of the C library for all loaded and later objects. Unlike a symbol that this library exports, that
// also works if it is loaded late, as by Python.
#pragma once

#include <cstdint>
#include <map>

namespace libra::image {

// Holds the C library's function that `Replacement` stands for.
template <auto Replacement>
inline std::uintptr_t original_address = 0;

template <auto Replacement, typename... Arguments>
auto call_original(Arguments... arguments) {
  return reinterpret_cast<decltype(Replacement)>(original_address<Replacement>)(arguments...);
}

class FunctionReplacements {
 public:
  // Does nothing if the C library lacks the function.
  template <auto Replacement>
  void add_function(const char* name) {
    original_address<Replacement> = add_address(name, reinterpret_cast<std::uintptr_t>(Replacement));
  }

  void apply_all() const;

 private:
  // Returns the original address.
  std::uintptr_t add_address(const char* name, std::uintptr_t replacement);

  std::map<std::uintptr_t, std::uintptr_t> addresses_;
};

}  // namespace libra::image
