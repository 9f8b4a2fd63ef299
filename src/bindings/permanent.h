#pragma once

namespace libra::bindings {

// A global that is never destroyed, because exit handlers and static destructors of the program may still call MPI.
template <typename T>
union Permanent {
  constexpr Permanent() : value() {}
  ~Permanent() {}

  T* operator->() { return &value; }
  T& operator*() { return value; }

  T value;
};

}  // namespace libra::bindings
