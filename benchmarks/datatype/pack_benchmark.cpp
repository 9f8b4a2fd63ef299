// Packing and unpacking through a datatype, beside the loop that a programmer would write.
//
// The argument field_count sets how many arrays are visited in turn: the faces of one stay in the cache, while those
// of many come from memory, as they do after a model's computation.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <array>
#include <random>

#include "datatype/array_types.h"
#include "datatype/block_copy.h"
#include "datatype/constructors.h"
#include "datatype/typed_buffer.h"

namespace libra {
namespace {

using enum Direction;

// A block of 256 x 256 x 25 cells with one ghost layer on each side. The first axis is contiguous.
constexpr std::array<std::int64_t, 3> kSizes{258, 258, 27};
constexpr std::int64_t kCellCount = kSizes[0] * kSizes[1] * kSizes[2];

template <Direction kDirection>
void copy_cell(double& cell, double& packed) {
  if constexpr (kDirection == kPack) {
    packed = cell;
  } else {
    cell = packed;
  }
}

template <int kAxis>
struct Face {
  static constexpr std::int64_t get_subsize(int axis) { return axis == kAxis ? 1 : kSizes[axis] - 2; }

  static Ref<Datatype> create_type() {
    const SubarrayDimension dimensions[] = {
        {kSizes[0], get_subsize(0), 1}, {kSizes[1], get_subsize(1), 1}, {kSizes[2], get_subsize(2), 1}};
    return create_subarray_type(dimensions, ArrayOrder::kFortran, get_predefined_type(TypeId::kDouble));
  }

  template <Direction kDirection>
  static void copy_by_loop(double* __restrict field, double* __restrict packed) {
    for (std::int64_t z = 1; z <= get_subsize(2); ++z) {
      for (std::int64_t y = 1; y <= get_subsize(1); ++y) {
        double* const row = &field[(z * kSizes[1] + y) * kSizes[0]];
        for (std::int64_t x = 1; x <= get_subsize(0); ++x) copy_cell<kDirection>(row[x], *packed++);
      }
    }
  }
};

// The boundary cells of an unstructured mesh: short runs at random distances.
struct MeshBoundary {
  std::vector<int> cells;

  MeshBoundary() {
    std::mt19937 random(1);
    for (int cell = 0; cell < kCellCount; cell += random() % 2 == 0 ? 1 : 2 + random() % 1000) cells.push_back(cell);
  }

  Ref<Datatype> create_type() const {
    std::vector<std::int64_t> displacements;
    displacements.reserve(cells.size());
    for (const int cell : cells) displacements.push_back(cell * sizeof(double));
    return create_indexed_block_type(1, displacements, get_predefined_type(TypeId::kDouble));
  }

  template <Direction kDirection>
  void copy_by_loop(double* __restrict field, double* __restrict packed) const {
    for (const int cell : cells) copy_cell<kDirection>(field[cell], *packed++);
  }
};

enum class Method { kDatatype, kLoop };
using enum Method;

template <typename Selection, Direction kDirection, Method kMethod>
void measure_copy(benchmark::State& state) {
  const Selection selection;
  const Ref<Datatype> type = selection.create_type();
  std::vector<std::vector<double>> fields(state.range(0), std::vector<double>(kCellCount, 1));
  std::vector<double> packed(type->get_size() / sizeof(double));
  const MutableByteView stream = std::as_writable_bytes(std::span(packed));
  std::size_t step = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    double* const field = fields[step++ % fields.size()].data();
    if constexpr (kMethod == kLoop) {
      selection.template copy_by_loop<kDirection>(field, packed.data());
    } else if constexpr (kDirection == kPack) {
      TypedBuffer{field, 1, type.get()}.pack(0, stream);
    } else {
      TypedBuffer{field, 1, type.get()}.unpack(0, stream);
    }
    benchmark::DoNotOptimize(packed.data());
    benchmark::ClobberMemory();
  }
  state.SetBytesProcessed(state.iterations() * type->get_size());
}

template <typename Selection>
bool register_selection(const std::string& name) {
  const std::pair<const char*, void (*)(benchmark::State&)> variants[] = {
      {"/pack/datatype", measure_copy<Selection, kPack, kDatatype>},
      {"/pack/loop", measure_copy<Selection, kPack, kLoop>},
      {"/unpack/datatype", measure_copy<Selection, kUnpack, kDatatype>},
      {"/unpack/loop", measure_copy<Selection, kUnpack, kLoop>}};
  for (const auto& [suffix, function] : variants) {
    benchmark::RegisterBenchmark((name + suffix).c_str(), function)->ArgName("field_count")->Arg(1)->Arg(96);
  }
  return true;
}

const bool kIsRegistered = register_selection<Face<0>>("x_face") && register_selection<Face<1>>("y_face") &&
                           register_selection<Face<2>>("z_face") && register_selection<MeshBoundary>("mesh_boundary");

}  // namespace
}  // namespace libra
