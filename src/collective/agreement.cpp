#include "collective/allreduce.h"
#include "collective/call_digest.h"
#include "collective/collectives.h"

namespace libra {

void check_collectives_agree(Communicator& world) {
  CallDigest sum = get_call_digest();
  const TypedBuffer buffer{sum.data(), std::ssize(sum), &get_predefined_type(TypeId::kUint64)};
  run_unsequenced_collective(create_allreduce_of_kind(CollectiveKind::kAgreementCheck, world, sum.data(), buffer,
                                                      get_predefined_operation(OperationId::kSum)));
  if (sum != CallDigest{}) throw Error(ErrorClass::kNotSame, describe_disagreement(world.get_engine(), sum));
}

}  // namespace libra
