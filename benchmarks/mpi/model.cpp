#include "model.h"

#include "common/payload.h"

namespace benchmarks {
namespace {

MPI_Datatype create_subarray(const Field& field, const Region& region) {
  const std::array sizes = {field.get_tile().extents[0] + 2, field.get_tile().extents[1] + 2, field.get_level_count()};
  const std::array extents = {region.extents[0], region.extents[1], field.get_level_count()};
  const std::array starts = {region.starts[0], region.starts[1], 0};
  MPI_Datatype datatype = MPI_DATATYPE_NULL;
  MPI_Type_create_subarray(3, sizes.data(), extents.data(), starts.data(), MPI_ORDER_FORTRAN, MPI_UINT64_T, &datatype);
  MPI_Type_commit(&datatype);
  return datatype;
}

}  // namespace

Model::Model(const ModelShape& shape, MPI_Comm communicator, std::uint64_t seed)
    : communicator_(communicator), uses_datatypes_(shape.uses_datatypes) {
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(communicator, &rank);
  MPI_Comm_size(communicator, &rank_count);
  const Tile tile = find_tile(shape.domain, rank, rank_count, seed);
  fields_.reserve(shape.field_count);
  for (int index = 0; index < shape.field_count; ++index) {
    Field& field = fields_.emplace_back(tile, shape.level_count, shape.direction_count, compute_hash(seed, index));
    const int first_tag = index * kDirectionCount;
    for (int direction = 0; direction < shape.direction_count; ++direction) {
      if (tile.neighbors[direction] == MPI_PROC_NULL) continue;
      receives_.push_back(create_transfer(field, direction, first_tag + (direction ^ 1), field.get_ghosts(direction)));
      sends_.push_back(create_transfer(field, direction, first_tag + direction, field.get_boundary(direction)));
    }
  }
  requests_.resize(receives_.size() + sends_.size());
  statuses_.resize(requests_.size());
  expected_sum_ = compute_global_sum();
}

Model::~Model() {
  if (!uses_datatypes_) return;
  for (Transfer& transfer : receives_) MPI_Type_free(&transfer.datatype);
  for (Transfer& transfer : sends_) MPI_Type_free(&transfer.datatype);
}

Model::Transfer Model::create_transfer(Field& field, int direction, int tag, const Region& region) const {
  Transfer transfer{&field, field.get_tile().neighbors[direction], tag, region, MPI_UINT64_T};
  if (uses_datatypes_) {
    transfer.datatype = create_subarray(field, region);
  } else {
    transfer.buffer.resize(region.extents[0] * region.extents[1] * field.get_level_count());
  }
  return transfer;
}

void Model::exchange_halos() {
  MPI_Request* request = requests_.data();
  const auto start_transfer = [&](auto* start, Transfer& transfer) {
    std::uint64_t* address = uses_datatypes_ ? transfer.field->get_cells() : transfer.buffer.data();
    const int count = uses_datatypes_ ? 1 : transfer.buffer.size();
    start(address, count, transfer.datatype, transfer.neighbor, transfer.tag, communicator_, request++);
  };
  const auto copy_words = [&](Transfer& transfer, auto copy_word) {
    if (uses_datatypes_) return;
    std::uint64_t* word = transfer.buffer.data();
    std::uint64_t* cells = transfer.field->get_cells();
    transfer.field->visit_cells(transfer.region, [&](int index) { copy_word(cells[index], *word++); });
  };
  for (Transfer& transfer : receives_) start_transfer(MPI_Irecv, transfer);
  for (Transfer& transfer : sends_) {
    copy_words(transfer, [](std::uint64_t cell, std::uint64_t& word) { word = cell; });
    start_transfer(MPI_Isend, transfer);
  }
  MPI_Waitall(requests_.size(), requests_.data(), statuses_.data());
  for (Transfer& transfer : receives_)
    copy_words(transfer, [](std::uint64_t& cell, std::uint64_t word) { cell = word; });
}

void Model::advance_step() {
  exchange_halos();
  for (Field& field : fields_) field.advance_step();
  expected_sum_ *= fields_.front().get_growth();
}

// A solver reduces doubles, so the sum travels as two halves, each of which a double holds exactly.
std::uint64_t Model::compute_global_sum() const {
  const std::uint64_t local_sum = fields_.front().compute_sum();
  std::array<double, 2> halves = {static_cast<double>(local_sum >> 32), static_cast<double>(local_sum & UINT32_MAX)};
  MPI_Allreduce(MPI_IN_PLACE, halves.data(), halves.size(), MPI_DOUBLE, MPI_SUM, communicator_);
  return (static_cast<std::uint64_t>(halves[0]) << 32) + static_cast<std::uint64_t>(halves[1]);
}

std::int64_t Model::count_mismatches() const {
  std::int64_t mismatch_count = 0;
  for (const Field& field : fields_) mismatch_count += field.count_mismatches();
  return mismatch_count;
}

}  // namespace benchmarks
