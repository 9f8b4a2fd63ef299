#include <chrono>
#include <cmath>
#include <thread>

#include "errors.h"
#include "record_log.h"
#include "traffic.h"

namespace audit {
namespace {

enum Purpose { broadcast_root = 200, broadcast_size, operand_count };

void broadcast_payload(Model& model, const Communicator& communicator) {
  const int root = static_cast<int>(model.draw_number(broadcast_root) % communicator.get_size());
  const std::size_t size = model.draw_number(broadcast_size) % (model.step % 8 == 0 ? 300'000 : 500);
  Bytes payload = create_payload(model.state, size);
  if (communicator.rank == root) write_record("broadcast_input", model.step, communicator.name, hash_elements(payload));
  CALL_MPI(MPI_Bcast, payload.data(), size, MPI_BYTE, root, communicator.handle);
  write_record("broadcast", model.step, communicator.name, hash_elements(payload));
  model.input_sum += hash_elements(payload);
}

// The signs and magnitudes vary, so the bits of a sum depend on its order.
std::vector<double> create_operands(const Model& model) {
  std::vector<double> operands(1 + model.draw_number(operand_count) % (model.step % 8 == 4 ? 12'000 : 8));
  for (std::size_t index = 0; index < operands.size(); ++index) {
    const auto number = static_cast<std::int64_t>(hash_values(model.state, index));
    operands[index] = std::ldexp(static_cast<double>(number), static_cast<int>(number % 8));
  }
  return operands;
}

void poll_request(MPI_Request& request) {
  int is_complete = 0;
  CALL_MPI(MPI_Test, &request, &is_complete, MPI_STATUS_IGNORE);
  while (is_complete == 0) {
    std::this_thread::sleep_for(std::chrono::microseconds(300));
    CALL_MPI(MPI_Test, &request, &is_complete, MPI_STATUS_IGNORE);
  }
}

void reduce_operands(Model& model, const Communicator& communicator, bool is_blocking) {
  std::vector<double> values = create_operands(model);
  write_record("reduction_input", model.step, communicator.name, values.back());
  if (is_blocking) {
    CALL_MPI(MPI_Allreduce, MPI_IN_PLACE, values.data(), values.size(), MPI_DOUBLE, MPI_SUM, communicator.handle);
  } else {
    MPI_Request request = MPI_REQUEST_NULL;
    CALL_MPI(MPI_Iallreduce, MPI_IN_PLACE, values.data(), values.size(), MPI_DOUBLE, MPI_SUM, communicator.handle,
             &request);
    poll_request(request);
  }
  write_record("reduction", model.step, communicator.name, hash_elements(values), values.back());
  model.input_sum += hash_elements(values);
}

}  // namespace

void run_collectives(Model& model) {
  broadcast_payload(model, model.step % 3 == 0 ? model.parity_group : model.first_duplicate);
  reduce_operands(model, model.parity_group, model.step % 4 != 0);
  reduce_operands(model, model.grid, true);
}

}  // namespace audit
