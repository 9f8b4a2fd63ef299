// The uniform step: six faces on a periodic 3-D grid, then the sum of one double.
// Face 2 * axis goes to the lower neighbor and the next one to the upper neighbor; the tag is the sender's face.
#include "halo.h"

#include <array>
#include <ctime>
#include <numeric>

#include "cases.h"
#include "common/buffer.h"

namespace benchmarks {
namespace {

constexpr int kFaceCount = 6;
constexpr std::array kBlockExtents = {256, 256, 25};
constexpr int kSmallFaceWordCount = 256;

struct Message {
  double* address;
  int count;
  MPI_Datatype datatype;
};

int get_opposite_face(int face) { return face ^ 1; }

class ContiguousFaces {
 public:
  explicit ContiguousFaces(bool is_small) {
    for (int face = 0; face < kFaceCount; ++face) {
      const int area = kBlockExtents[0] * kBlockExtents[1] * kBlockExtents[2] / kBlockExtents[face / 2];
      outgoing_.emplace_back(is_small ? kSmallFaceWordCount : area);
      incoming_.emplace_back(outgoing_.back().size());
    }
  }

  Message get_incoming(int face) const { return {incoming_[face].data(), incoming_[face].size(), MPI_DOUBLE}; }

  Message write_outgoing(int face, const Step&, const Payload& payload) const {
    payload.write_words(outgoing_[face].get_words());
    return {outgoing_[face].data(), outgoing_[face].size(), MPI_DOUBLE};
  }

  std::int64_t count_mismatches(int face, const Step&, const Payload& payload) const {
    return payload.count_mismatches(incoming_[face].get_words());
  }

  static int get_key(int rank, int face) { return rank * kFaceCount + face; }

 private:
  std::vector<Buffer> outgoing_;
  std::vector<Buffer> incoming_;
};

// Subarrays of a block with one ghost layer, in which x is contiguous. A timed step touches one cell per face.
class StridedFaces {
 public:
  StridedFaces() : block_(kStrides[2] * kSizes[2]) {
    for (int axis = 0; axis < 3; ++axis) {
      std::array extents = kBlockExtents;
      std::array starts = {1, 1, 1};
      extents[axis] = 1;
      starts[axis] = 0;
      MPI_Type_create_subarray(3, kSizes.data(), extents.data(), starts.data(), MPI_ORDER_FORTRAN, MPI_DOUBLE,
                               &datatypes_[axis]);
      MPI_Type_commit(&datatypes_[axis]);
    }
  }
  StridedFaces(const StridedFaces&) = delete;
  ~StridedFaces() {
    for (MPI_Datatype& datatype : datatypes_) MPI_Type_free(&datatype);
  }

  Message get_incoming(int face) const { return {&block_[get_ghost_offset(face)], 1, datatypes_[face / 2]}; }

  // Faces share their edges, so an exhaustive step writes them all before the first one is sent.
  Message write_outgoing(int face, const Step& step, const Payload& payload) const {
    if (!step.is_exhaustive) write_face(face, step, payload);
    for (int other = 0; step.is_exhaustive && face == 0 && other < kFaceCount; ++other)
      write_face(other, step, payload);
    return {&block_[get_boundary_offset(face)], 1, datatypes_[face / 2]};
  }

  std::int64_t count_mismatches(int face, const Step& step, const Payload& payload) const {
    std::int64_t mismatch_count = 0;
    visit_cells(face, step, [&](int cell) {
      const double expected = payload.get_word(get_boundary_offset(get_opposite_face(face)) + cell);
      mismatch_count += block_[get_ghost_offset(face) + cell] != expected;
    });
    return mismatch_count;
  }

  static int get_key(int rank, int) { return rank; }

 private:
  static constexpr std::array kSizes = {kBlockExtents[0] + 2, kBlockExtents[1] + 2, kBlockExtents[2] + 2};
  static constexpr std::array kStrides = {1, kSizes[0], kSizes[0] * kSizes[1]};

  static int get_boundary_offset(int face) { return kStrides[face / 2] * (face % 2 ? kBlockExtents[face / 2] : 1); }
  static int get_ghost_offset(int face) { return face % 2 ? kStrides[face / 2] * (kSizes[face / 2] - 1) : 0; }

  // Passes offsets within the face's plane: all of them, or the center.
  template <typename Visitor>
  static void visit_cells(int face, const Step& step, Visitor visit) {
    const int row_axis = (face / 2 + 1) % 3;
    const int column_axis = (face / 2 + 2) % 3;
    const auto visit_cell = [&](int row, int column) {
      visit(row * kStrides[row_axis] + column * kStrides[column_axis]);
    };
    if (!step.is_exhaustive) return visit_cell(kBlockExtents[row_axis] / 2, kBlockExtents[column_axis] / 2);
    for (int row = 1; row <= kBlockExtents[row_axis]; ++row) {
      for (int column = 1; column <= kBlockExtents[column_axis]; ++column) visit_cell(row, column);
    }
  }

  void write_face(int face, const Step& step, const Payload& payload) const {
    const int offset = get_boundary_offset(face);
    visit_cells(face, step, [&](int cell) { block_[offset + cell] = payload.get_word(offset + cell); });
  }

  Buffer block_;
  std::array<MPI_Datatype, 3> datatypes_{};
};

struct Grid {
  MPI_Comm communicator;
  int rank;
  int rank_count;
  std::array<int, kFaceCount> neighbors;
};

// If all nodes have the same rank count, this layer count gives each of them one column of ranks.
int count_column_layers(int rank_count) {
  MPI_Comm node = MPI_COMM_NULL;
  int layer_count = 0;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Comm_size(node, &layer_count);
  MPI_Comm_free(&node);
  MPI_Allreduce(MPI_IN_PLACE, &layer_count, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  return std::gcd(layer_count, rank_count);
}

Grid create_grid(int rank_count, std::string_view layout) {
  std::array dimensions = {0, 0, layout == "columns" ? count_column_layers(rank_count) : 0};
  const std::array periods = {1, 1, 1};
  Grid grid{.rank_count = rank_count};
  MPI_Dims_create(rank_count, 3, dimensions.data());
  MPI_Cart_create(MPI_COMM_WORLD, 3, dimensions.data(), periods.data(), layout == "reorder", &grid.communicator);
  MPI_Comm_rank(grid.communicator, &grid.rank);
  for (int axis = 0; axis < 3; ++axis) {
    MPI_Cart_shift(grid.communicator, axis, 1, &grid.neighbors[2 * axis], &grid.neighbors[2 * axis + 1]);
  }
  return grid;
}

// Returns the number of wrong words.
template <typename Faces>
std::int64_t exchange_faces(const Grid& grid, const Faces& faces, const Step& step) {
  std::array<MPI_Request, 2 * kFaceCount> requests;
  std::array<MPI_Status, 2 * kFaceCount> statuses;
  for (int face = 0; face < kFaceCount; ++face) {
    const auto [address, count, datatype] = faces.get_incoming(face);
    MPI_Irecv(address, count, datatype, grid.neighbors[face], get_opposite_face(face), grid.communicator,
              &requests[face]);
  }
  for (int face = 0; face < kFaceCount; ++face) {
    const auto [address, count, datatype] = faces.write_outgoing(face, step, {step, Faces::get_key(grid.rank, face)});
    MPI_Isend(address, count, datatype, grid.neighbors[face], face, grid.communicator, &requests[kFaceCount + face]);
  }
  MPI_Waitall(requests.size(), requests.data(), statuses.data());
  std::int64_t mismatch_count = 0;
  for (int face = 0; face < kFaceCount; ++face) {
    const int key = Faces::get_key(grid.neighbors[face], get_opposite_face(face));
    mismatch_count += faces.count_mismatches(face, step, {step, key});
  }
  return mismatch_count;
}

double get_thread_time_us() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return 1e6 * static_cast<double>(time.tv_sec) + 1e-3 * static_cast<double>(time.tv_nsec);
}

// Stands for a model's arithmetic. It takes the same processor time on every host, whatever the host's speed.
void use_processor_time(int duration_us) {
  constexpr double kPollIntervalS = 20e-6;
  if (duration_us == 0) return;
  for (const double end_us = get_thread_time_us() + duration_us; get_thread_time_us() < end_us;) {
    for (const double poll_s = get_time_s() + kPollIntervalS; get_time_s() < poll_s;) continue;
  }
}

template <typename Faces>
void use_faces(Trial& trial, const Faces& faces, const HaloUser& use_step) {
  Grid grid = create_grid(trial.get_rank_count(), trial.parse_choice({"fixed", "reorder", "columns"}));
  const std::int64_t rank_sum = std::int64_t{grid.rank_count} * (grid.rank_count - 1) / 2;
  const int compute_us = trial.has_parameter() ? trial.parse_count() : 0;
  use_step([&](const Step& step) {
    use_processor_time(compute_us);
    trial.add_errors(exchange_faces(grid, faces, step));
    const double term = Payload(step, grid.rank).get_word(0);
    double sum = 0;
    MPI_Allreduce(&term, &sum, 1, MPI_DOUBLE, MPI_SUM, grid.communicator);
    trial.add_errors(sum != Payload(step, rank_sum, grid.rank_count).get_word(0));
  });
  MPI_Comm_free(&grid.communicator);
}

void run_halo(Trial& trial) {
  use_halo_step(trial, [&](const StepFunction& run_step) { trial.record_step_times(run_step); });
}

void run_compute(Trial& trial) {
  const int compute_us = trial.parse_positive_count();
  trial.record_metric("mean_us", trial.measure_mean_us([&](const Step&) { use_processor_time(compute_us); }));
}

}  // namespace

void use_halo_step(Trial& trial, const HaloUser& use_step) {
  const std::string_view variant = trial.parse_choice({"juno", "small", "datatype"});
  if (variant == "datatype") return use_faces(trial, StridedFaces(), use_step);
  use_faces(trial, ContiguousFaces(variant == "small"), use_step);
}

CaseTable get_halo_cases() { return {{"halo", run_halo}, {"compute", run_compute}}; }

}  // namespace benchmarks
