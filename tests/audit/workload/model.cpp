#include "model.h"

#include "errors.h"
#include "record_log.h"

namespace audit {
namespace {

Communicator describe_communicator(const std::string& name, MPI_Comm handle, int first_block, int block_stride) {
  Communicator communicator{.name = name, .handle = handle, .rank = 0, .blocks = {}};
  int size = 0;
  CALL_MPI(MPI_Comm_rank, handle, &communicator.rank);
  CALL_MPI(MPI_Comm_size, handle, &size);
  for (int rank = 0; rank < size; ++rank) communicator.blocks.push_back(first_block + rank * block_stride);
  return communicator;
}

Communicator create_grid() {
  int size = 0;
  std::array dimensions{0, 0, 0};
  const std::array periods{1, 1, 1};
  MPI_Comm handle = MPI_COMM_NULL;
  CALL_MPI(MPI_Comm_size, MPI_COMM_WORLD, &size);
  CALL_MPI(MPI_Dims_create, size, 3, dimensions.data());
  CALL_MPI(MPI_Cart_create, MPI_COMM_WORLD, 3, dimensions.data(), periods.data(), 1, &handle);
  return describe_communicator("grid", handle, 0, 1);
}

Communicator duplicate_grid(const std::string& name, const Communicator& grid) {
  MPI_Comm handle = MPI_COMM_NULL;
  CALL_MPI(MPI_Comm_dup, grid.handle, &handle);
  return describe_communicator(name, handle, 0, 1);
}

Communicator split_grid(const Communicator& grid) {
  MPI_Comm handle = MPI_COMM_NULL;
  CALL_MPI(MPI_Comm_split, grid.handle, grid.rank % 2, grid.rank, &handle);
  return describe_communicator(grid.rank % 2 == 0 ? "even" : "odd", handle, grid.rank % 2, 2);
}

}  // namespace

Model::Model(std::uint64_t seed, std::size_t field_byte_count)
    : seed(seed),
      grid(create_grid()),
      first_duplicate(duplicate_grid("first", grid)),
      second_duplicate(duplicate_grid("second", grid)),
      parity_group(split_grid(grid)) {
  CALL_MPI(MPI_Comm_split_type, grid.handle, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  write_record("block", grid.rank);
  state = draw_number(grid.rank);
  field.resize(1 + field_byte_count / sizeof(state) * (2 + state % 5) / 4);
  for (std::size_t index = 0; index < field.size(); ++index) field[index] = hash_values(state, index);
}

void Model::finish_step() {
  constexpr std::size_t words_per_page = 512;
  state = hash_values(state, input_sum);
  input_sum = 0;
  for (std::size_t index = step % words_per_page; index < field.size(); index += words_per_page) {
    state = field[index] = hash_values(state, field[index]);
  }
  write_record("step", step, state);
}

}  // namespace audit
