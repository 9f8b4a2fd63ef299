#pragma once

#include <cstdint>
#include <memory>

namespace libra::bindings {

// An attribute as each language reads it. Fortran reads a value that C set as the integer of its address, and C reads a
// value that Fortran set as the address of that integer.
class AttributeValue {
 public:
  AttributeValue(void* pointer) : pointer_(pointer) {}

  static AttributeValue from_integer(std::intptr_t integer) {
    AttributeValue value(nullptr);
    value.integer_ = std::make_shared<std::intptr_t>(integer);
    return value;
  }

  void* get_pointer() const { return integer_ ? integer_.get() : pointer_; }
  std::intptr_t get_integer() const { return integer_ ? *integer_ : reinterpret_cast<std::intptr_t>(pointer_); }

 private:
  void* pointer_;
  std::shared_ptr<std::intptr_t> integer_;
};

}  // namespace libra::bindings
