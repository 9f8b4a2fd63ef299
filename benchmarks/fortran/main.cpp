// The benchmarks of the Fortran bindings. steps.F90 makes every MPI call of a timed step.
#include <array>

#include "mpi/ping_pong.h"
#include "mpi/program.h"

extern "C" {
void send_array(const double* words, int count, int peer);
void receive_array(double* words, int count, int peer);
void send_section(const double* words, int row_count, int column_count, int peer);
void receive_section(double* words, int row_count, int column_count, int peer);
void sum_arrays(const double* input, double* output, int count);
void exchange_messages(const double* outgoing, double* incoming, int message_count, const int* offsets,
                       const int* sources, const int* destinations);
void exchange_sections(double* field, int edge, const int* sources, const int* destinations);
}

namespace benchmarks {
namespace {

void run_ping_pong(Trial& trial) {
  measure_transfers(
      trial, BufferPair(trial.parse_byte_count_as_words()),
      [](const Buffer& buffer, int peer) { send_array(buffer.data(), buffer.size(), peer); },
      [](const Buffer& buffer, int peer) { receive_array(buffer.data(), buffer.size(), peer); });
}

// Parameters: BYTES[:column|rows], a section with runs of 1 or of 64 doubles.
void run_section_ping_pong(Trial& trial) {
  const int word_count = trial.parse_byte_count_as_words();
  const int row_count = std::clamp(word_count, 1, trial.parse_choice({"column", "rows"}) == "rows" ? 64 : 1);
  const int column_count = word_count / row_count;
  const BufferPair buffers(2 * word_count);
  const auto visit_section = [&](const Payload& payload, auto visit) {
    payload.visit_words(row_count * column_count,
                        [&](int index, double word) { visit(2 * index - index % row_count, word); });
  };
  const auto send = [&](int peer, const Payload& payload) {
    visit_section(payload, [&](int offset, double word) { buffers.outgoing[offset] = word; });
    send_section(buffers.outgoing.data(), row_count, column_count, peer);
  };
  measure_ping_pong(trial, send, [&](int peer, const Payload& payload) {
    receive_section(buffers.incoming.data(), row_count, column_count, peer);
    visit_section(payload, [&](int offset, double word) { trial.add_errors(buffers.incoming[offset] != word); });
  });
}

void run_sum(Trial& trial, const BufferPair& buffers, const Step& step) {
  const std::int64_t rank_count = trial.get_rank_count();
  Payload(step, trial.get_rank()).write_words(buffers.outgoing.get_words());
  sum_arrays(buffers.outgoing.data(), buffers.incoming.data(), buffers.outgoing.size());
  trial.add_errors(
      Payload(step, rank_count * (rank_count - 1) / 2, rank_count).count_mismatches(buffers.incoming.get_words()));
}

void run_allreduce(Trial& trial) {
  const BufferPair buffers(trial.parse_byte_count_as_words());
  trial.record_metric("mean_us", trial.measure_mean_us([&](const Step& step) { run_sum(trial, buffers, step); }));
}

// Message i has the tag i + 1.
struct Routes {
  std::vector<int> sources;
  std::vector<int> destinations;
};

Routes create_grid_routes(const Trial& trial) {
  std::array dimensions = {0, 0, 0};
  const std::array periods = {1, 1, 1};
  MPI_Comm grid = MPI_COMM_NULL;
  MPI_Dims_create(trial.get_rank_count(), dimensions.size(), dimensions.data());
  MPI_Cart_create(MPI_COMM_WORLD, dimensions.size(), dimensions.data(), periods.data(), 0, &grid);
  Routes routes;
  for (int direction = 0; direction < 6; ++direction) {
    MPI_Cart_shift(grid, direction / 2, direction % 2 == 0 ? -1 : 1, &routes.sources.emplace_back(),
                   &routes.destinations.emplace_back());
  }
  MPI_Comm_free(&grid);
  return routes;
}

// Returns a step that exchanges messages of the given word counts.
StepFunction create_exchange(Trial& trial, Routes routes, const std::vector<int>& word_counts) {
  std::vector<int> offsets = {0};
  for (const int word_count : word_counts) offsets.push_back(offsets.back() + word_count);
  return [&trial, routes = std::move(routes), offsets,
          buffers = std::make_shared<BufferPair>(offsets.back())](const Step& step) {
    const int count = routes.sources.size();
    const auto get_message = [&](const Buffer& buffer, int index) {
      return buffer.get_words().subspan(offsets[index], offsets[index + 1] - offsets[index]);
    };
    for (int index = 0; index < count; ++index) {
      Payload(step, trial.get_rank() * count + index).write_words(get_message(buffers->outgoing, index));
    }
    exchange_messages(buffers->outgoing.data(), buffers->incoming.data(), count, offsets.data(), routes.sources.data(),
                      routes.destinations.data());
    for (int index = 0; index < count; ++index) {
      trial.add_errors(
          Payload(step, routes.sources[index] * count + index).count_mismatches(get_message(buffers->incoming, index)));
    }
  };
}

// Parameter: COUNT, the messages of 8 bytes that each rank sends to its successor.
void run_waitall(Trial& trial) {
  const int count = trial.parse_positive_count();
  const int rank_count = trial.get_rank_count();
  Routes routes{std::vector(count, (trial.get_rank() + rank_count - 1) % rank_count),
                std::vector(count, (trial.get_rank() + 1) % rank_count)};
  trial.record_metric("mean_us",
                      trial.measure_mean_us(create_exchange(trial, std::move(routes), std::vector(count, 1))));
}

// Returns a step that exchanges the faces of a cube as array sections. A cell's word depends on its offset.
StepFunction create_section_exchange(Trial& trial, Routes routes) {
  constexpr int kEdge = 48;
  constexpr std::array kStrides = {1, kEdge + 2, (kEdge + 2) * (kEdge + 2)};
  return [&trial, kStrides, routes = std::move(routes),
          field = std::make_shared<Buffer>(kStrides[2] * (kEdge + 2))](const Step& step) {
    // `visit` takes the offset of a face's cell, and that of the ghost cell that receives it.
    const auto visit_face = [&](int direction, auto visit) {
      const int stride = kStrides[direction / 2];
      const int first = (direction % 2 == 0 ? 1 : kEdge) * stride;
      const int ghost_distance = (direction % 2 == 0 ? kEdge : -kEdge) * stride;
      const int inner_stride = kStrides[direction < 2 ? 1 : 0];
      const int outer_stride = kStrides[direction < 4 ? 2 : 1];
      for (int outer = 1; outer <= kEdge; ++outer) {
        for (int inner = 1; inner <= kEdge; ++inner) {
          const int offset = first + outer * outer_stride + inner * inner_stride;
          visit(offset, offset + ghost_distance);
        }
      }
    };
    const Payload payload(step, trial.get_rank());
    for (int direction = 0; direction < 6; ++direction) {
      visit_face(direction, [&](int offset, int) { (*field)[offset] = payload.get_word(offset); });
    }
    exchange_sections(field->data(), kEdge, routes.sources.data(), routes.destinations.data());
    std::int64_t mismatch_count = 0;
    for (int direction = 0; direction < 6; ++direction) {
      const Payload expected(step, routes.sources[direction]);
      visit_face(direction, [&](int offset, int ghost_offset) {
        mismatch_count += (*field)[ghost_offset] != expected.get_word(offset);
      });
    }
    trial.add_errors(mismatch_count);
  };
}

// Parameter: juno, small or sections.
void run_halo(Trial& trial) {
  const std::string_view variant = trial.parse_choice({"juno", "small", "sections"});
  const std::vector word_counts =
      variant == "juno" ? std::vector{6400, 6400, 6400, 6400, 65536, 65536} : std::vector(6, 256);
  const Routes routes = create_grid_routes(trial);
  const StepFunction exchange_faces =
      variant == "sections" ? create_section_exchange(trial, routes) : create_exchange(trial, routes, word_counts);
  const BufferPair scalars(1);
  trial.record_step_times([&](const Step& step) {
    exchange_faces(step);
    run_sum(trial, scalars, step);
  });
}

}  // namespace
}  // namespace benchmarks

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using namespace benchmarks;
  const CaseTable cases = {{"pingpong", run_ping_pong},
                           {"section", run_section_ping_pong},
                           {"allreduce", run_allreduce},
                           {"waitall", run_waitall},
                           {"halo", run_halo}};
  return run_program(cases, argument_count, arguments);
}
