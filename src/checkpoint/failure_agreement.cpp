#include "checkpoint/failure_agreement.h"

#include <array>

#include "collective/collectives.h"

namespace libra {

void throw_if_any_failed(Communicator& communicator, const storage::Outcome& outcome) {
  int failed_rank = outcome ? communicator.get_rank() : communicator.get_size();
  run_collective(create_allreduce(communicator, &failed_rank, {&failed_rank, 1, &get_predefined_type(TypeId::kInt)},
                                  get_predefined_operation(OperationId::kMin)));
  if (failed_rank == communicator.get_size()) return;
  struct {
    ErrorClass error_class;
    std::array<char, 512> text;
  } failure{};
  if (outcome) {
    failure.error_class = outcome->error_class;
    outcome->text.copy(failure.text.data(), failure.text.size() - 1);
  }
  run_collective(create_broadcast(communicator, TypedBuffer::from_bytes(&failure, sizeof failure), failed_rank));
  throw Error(failure.error_class, failure.text.data());
}

}  // namespace libra
