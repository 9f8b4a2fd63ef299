// Attribute keys and the attributes of one object. Handle is MPI_Comm, MPI_Datatype or MPI_Win.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "base/ref.h"
#include "bindings/attribute_value.h"

namespace libra::bindings {

// Its id is valid while the program or an attribute refers to it, and is never reused.
template <typename Handle>
class AttributeKey final : public RefCounted {
 public:
  using CopyFunction = int(Handle, int, void*, void*, void*, int*);
  using DeleteFunction = int(Handle, int, void*, void*);
  // The callbacks of any language. They get the key's id, and throw if they fail.
  using CopyCallback = std::function<std::optional<AttributeValue>(Handle, int, const AttributeValue&)>;
  using DeleteCallback = std::function<void(Handle, int, const AttributeValue&)>;

  // Each returns the program's new value of the id.
  static int register_callbacks(CopyCallback copy_callback, DeleteCallback delete_callback);
  static int create_id(CopyFunction* copy_function, DeleteFunction* delete_function, void* extra_state);
  static int free_id(int id);
  static AttributeKey& get_by_id(int id);

  ~AttributeKey() override;

  // Returns the value for a duplicate of `original`, or nothing if it gets no attribute.
  std::optional<AttributeValue> copy_value(Handle original, const AttributeValue& value) const {
    return copy_callback_(original, id_, value);
  }
  void delete_value(Handle object, const AttributeValue& value) const { delete_callback_(object, id_, value); }

 private:
  AttributeKey() = default;

  int id_ = 0;
  CopyCallback copy_callback_;
  DeleteCallback delete_callback_;
  bool is_freed_ = false;
};

// Callbacks and, while one runs, other threads may change the list. If a delete callback fails, its attribute stays.
//
// For other threads a change takes effect before its delete callback starts. No thread waits for another's callback,
// which may need a mutex of the program: a value that is being copied is deleted by the last thread that copies it.
template <typename Handle>
class AttributeList {
 public:
  std::optional<AttributeValue> find_value(int key_id) const;
  void set_value(Handle object, int key_id, AttributeValue value);
  void delete_value(Handle object, int key_id);
  // Deletes the newest attribute first, as MPI_Finalize requires.
  void delete_all(Handle object);
  // If a copy callback fails, the earlier copies are deleted again.
  void copy_from(Handle object, const AttributeList& original_list, Handle original);

 private:
  struct Attribute {
    Ref<AttributeKey<Handle>> key;
    AttributeValue value;
    std::thread::id deleting_thread{};  // set during the delete callback
    std::vector<std::thread::id> copying_threads{};
    bool is_deletion_deferred = false;
  };
  using AttributePointer = std::shared_ptr<Attribute>;

  // Returns the key's attribute that `deleting_thread` is deleting, by default the one that no thread is, or null.
  AttributePointer find_attribute(const AttributeKey<Handle>& key, std::thread::id deleting_thread = {}) const;
  // A delete callback still reads the value that it deletes.
  AttributePointer find_visible_attribute(const AttributeKey<Handle>& key) const;
  // Deletes `attribute`, which must be in the list. `replacement`, if not null, is withdrawn if the callback fails.
  void delete_attribute(Handle object, const AttributePointer& attribute, const AttributePointer& replacement = {});
  void copy_attribute(Handle original, Attribute& attribute);

  std::vector<AttributePointer> attributes_;
};

}  // namespace libra::bindings
