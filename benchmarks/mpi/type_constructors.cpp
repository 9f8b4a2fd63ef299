// Each step creates, commits and frees a datatype of COUNT blocks of doubles, and checks its size.
#include <array>

#include "cases.h"

namespace benchmarks {
namespace {

// Irregular blocks of 1 to 4 doubles.
struct BlockList {
  BlockList(int count, std::uint64_t seed) : count(count), datatypes(count, MPI_DOUBLE) {
    for (int index = 0; index < count; ++index) {
      const std::uint64_t hash = compute_hash(seed, index);
      lengths.push_back(1 + hash % 4);
      offsets.push_back(8 * index + hash / 4 % 4);
      byte_offsets.push_back(offsets.back() * sizeof(double));
      word_count += lengths.back();
    }
  }

  int count;
  int word_count = 0;
  std::vector<int> lengths;
  std::vector<int> offsets;
  std::vector<MPI_Aint> byte_offsets;
  std::vector<MPI_Datatype> datatypes;
};

// The function stores a new datatype and returns its expected number of doubles.
using Constructor = int (*)(const BlockList&, MPI_Datatype*);

int create_contiguous(const BlockList& blocks, MPI_Datatype* datatype) {
  MPI_Type_contiguous(blocks.count, MPI_DOUBLE, datatype);
  return blocks.count;
}

int create_vector(const BlockList& blocks, MPI_Datatype* datatype) {
  MPI_Type_vector(blocks.count, 2, 5, MPI_DOUBLE, datatype);
  return 2 * blocks.count;
}

int create_subarray(const BlockList& blocks, MPI_Datatype* datatype) {
  const std::array sizes = {blocks.count + 2, 6, 6};
  const std::array subsizes = {blocks.count, 4, 1};
  const std::array starts = {1, 1, 1};
  MPI_Type_create_subarray(sizes.size(), sizes.data(), subsizes.data(), starts.data(), MPI_ORDER_C, MPI_DOUBLE,
                           datatype);
  return 4 * blocks.count;
}

int create_darray(const BlockList& blocks, MPI_Datatype* datatype) {
  const std::array sizes = {2 * blocks.count, 8};
  const std::array<int, 2> distributions = {MPI_DISTRIBUTE_CYCLIC, MPI_DISTRIBUTE_BLOCK};
  const std::array<int, 2> arguments = {1, MPI_DISTRIBUTE_DFLT_DARG};
  const std::array grid = {2, 2};
  MPI_Type_create_darray(4, 1, sizes.size(), sizes.data(), distributions.data(), arguments.data(), grid.data(),
                         MPI_ORDER_C, MPI_DOUBLE, datatype);
  return 4 * blocks.count;
}

int create_indexed(const BlockList& blocks, MPI_Datatype* datatype) {
  MPI_Type_indexed(blocks.count, blocks.lengths.data(), blocks.offsets.data(), MPI_DOUBLE, datatype);
  return blocks.word_count;
}

int create_indexed_block(const BlockList& blocks, MPI_Datatype* datatype) {
  MPI_Type_create_indexed_block(blocks.count, 1, blocks.offsets.data(), MPI_DOUBLE, datatype);
  return blocks.count;
}

int create_struct(const BlockList& blocks, MPI_Datatype* datatype) {
  MPI_Type_create_struct(blocks.count, blocks.lengths.data(), blocks.byte_offsets.data(), blocks.datatypes.data(),
                         datatype);
  return blocks.word_count;
}

template <Constructor kCreate>
void run_construction(Trial& trial) {
  const BlockList blocks(trial.parse_positive_count(), trial.get_seed());
  const double mean_us = trial.measure_mean_us([&](const Step&) {
    MPI_Datatype datatype = MPI_DATATYPE_NULL;
    const std::size_t expected_size = kCreate(blocks, &datatype) * sizeof(double);
    int size = 0;
    MPI_Type_commit(&datatype);
    MPI_Type_size(datatype, &size);
    trial.add_errors(static_cast<std::size_t>(size) != expected_size);
    MPI_Type_free(&datatype);
  });
  trial.record_metric("mean_us", mean_us);
}

}  // namespace

CaseTable get_type_constructor_cases() {
  return {{"type_contiguous", run_construction<create_contiguous>},
          {"type_vector", run_construction<create_vector>},
          {"type_subarray", run_construction<create_subarray>},
          {"type_darray", run_construction<create_darray>},
          {"type_indexed", run_construction<create_indexed>},
          {"type_indexed_block", run_construction<create_indexed_block>},
          {"type_struct", run_construction<create_struct>}};
}

}  // namespace benchmarks
