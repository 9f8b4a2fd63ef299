#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/recycled.h"
#include "base/ref.h"
#include "datatype/layout.h"
#include "datatype/type_id.h"

namespace libra {

class Datatype;

// The constructor that made a datatype. The values are those of the MPI standard ABI.
enum class Combiner : int {
  kNamed = 101,
  kDup,
  kContiguous,
  kVector,
  kHvector,
  kIndexed,
  kHindexed,
  kIndexedBlock,
  kHindexedBlock,
  kStruct,
  kSubarray,
  kDarray,
  kF90Real,
  kF90Complex,
  kF90Integer,
  kResized,
  kValueIndex,
};

// The arguments of a constructor, as MPI_Type_get_contents returns them.
struct TypeContents {
  Combiner combiner = Combiner::kNamed;
  std::vector<int> integers;
  std::vector<std::int64_t> addresses;
  std::vector<std::int64_t> large_counts;
  std::vector<Ref<const Datatype>> types;
};

// `count` consecutive instances of `type` in a type signature.
struct SignatureRun {
  Ref<const Datatype> type;
  std::int64_t count = 0;
};

// Bytes relative to the base address of a buffer.
struct ByteRange {
  std::int64_t offset = 0;
  std::int64_t size = 0;
};

// An MPI type map in compressed form.
struct TypeMap {
  Layout layout;
  std::int64_t lower_bound = 0;
  std::int64_t extent = 0;
  ByteRange true_range;
  bool has_explicit_bounds = false;  // The map has lower and upper bound markers.
  std::int64_t alignment = 1;
  TypeId element_id = TypeId::kNone;     // The predefined type of all elements, if they have the same one.
  std::int64_t basic_element_count = 0;  // A pair counts as two.
  std::int64_t external_size = 0;        // In the external32 representation.
  int depth = 0;                         // Nesting level of constructors.
  std::vector<SignatureRun> signature;   // Empty for a basic type; no run has size 0.
};

// A predefined or derived datatype. Its type map never changes. Predefined ones hold a permanent reference.
class Datatype final : public RefCounted, public Recycled<Datatype> {
 public:
  explicit Datatype(TypeMap&& map, TypeId id = TypeId::kNone)
      : map_(std::move(map)), id_(id), is_committed_(id != TypeId::kNone) {}

  std::int64_t get_size() const { return map_.layout.size; }
  std::int64_t get_lower_bound() const { return map_.lower_bound; }
  std::int64_t get_extent() const { return map_.extent; }
  std::int64_t get_true_lower_bound() const { return map_.true_range.offset; }
  std::int64_t get_true_extent() const { return map_.true_range.size; }
  const Layout& get_layout() const { return map_.layout; }
  const TypeMap& get_map() const { return map_; }

  // Whether `count` instances are one block, in packing order, that starts at the true lower bound.
  bool is_contiguous(std::int64_t count) const {
    return map_.layout.is_block() && (map_.extent == map_.layout.size || count <= 1);
  }
  // The smallest range that holds the data of `count` instances. A temporary buffer of range.size bytes at address A
  // has the base address A - range.offset. Throws kCount on overflow.
  ByteRange get_data_range(std::int64_t count) const;

  // kNone for a derived type.
  TypeId get_id() const { return id_; }
  // The predefined type that all elements have (a pair type is one element), or kNone if they differ.
  TypeId get_element_id() const { return map_.element_id; }
  bool is_predefined() const { return id_ != TypeId::kNone; }

  bool is_committed() const { return is_committed_; }
  void commit() { is_committed_ = true; }

  const TypeContents& get_contents() const { return contents_; }
  void set_contents(TypeContents contents) { contents_ = std::move(contents); }
  const std::string& get_name() const { return name_; }
  void set_name(std::string name) { name_ = std::move(name); }

  // The MPI_Datatype value that a user-defined operation receives. The bindings set it for derived types.
  void* get_handle() const { return handle_; }
  void set_handle(void* handle) const { handle_ = handle; }
  // A slot for the state of the bindings, such as attributes.
  Ref<RefCounted>& get_binding_state() const { return binding_state_; }

 private:
  TypeMap map_;
  TypeId id_;
  bool is_committed_;
  TypeContents contents_;
  std::string name_;
  mutable void* handle_ = nullptr;
  mutable Ref<RefCounted> binding_state_;
};

using PredefinedTypeTable = std::array<Datatype*, kTypeIdCount>;
PredefinedTypeTable create_predefined_types();

// Returns the predefined datatype whose ABI handle has the value `handle`, or null.
inline Datatype* find_predefined_type(std::uintptr_t handle) {
  static const PredefinedTypeTable kTable = create_predefined_types();
  return handle - kTypeHandleBase < kTypeIdCount ? kTable[handle - kTypeHandleBase] : nullptr;
}

inline Datatype& get_predefined_type(TypeId id) {
  return *find_predefined_type(kTypeHandleBase + static_cast<std::uintptr_t>(id));
}

}  // namespace libra
