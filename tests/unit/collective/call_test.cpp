#include "collective/call.h"

#include <gmock/gmock.h>

#include "unit/p2p/local_node.h"

namespace libra {
namespace {

using testing::ElementsAre;

// Receives a window of messages from rank 2 after one from rank 1, so that only the first is awaited at the beginning.
class WindowedReceives final : public Collective {
 public:
  using Collective::Collective;

  Routine create_routine(Call& call) const override {
    call.receive(1, wrap_bytes(nullptr, 0));
    for (int index = 0; index < Call::kWindowSize; ++index) call.receive(2, wrap_bytes(nullptr, 0));
    co_await call.wait_for_window();
  }
};

class EmptySends final : public Collective {
 public:
  EmptySends(Communicator& communicator, int send_count) : Collective(communicator, {}), send_count_(send_count) {}

  Routine create_routine(Call& call) const override {
    for (int index = 0; index < send_count_; ++index) call.send(0, wrap_bytes(nullptr, 0));
    co_return;
  }

 private:
  int send_count_;
};

std::vector<int> list_awaited_ranks(const Request& request) {
  std::vector<PendingOperation> operations;
  request.collect_pending_operations(operations);
  std::vector<int> ranks(operations.size());
  std::ranges::transform(operations, ranks.begin(), [](const auto& operation) { return operation.envelope.peer; });
  return ranks;
}

TEST(CallTest, ReportsOnlyTheAwaitedTransfersAsPending) {
  LocalNode node(3);
  const auto create_world = [&](int rank) { return Communicator::create_world(node.get_engine(rank)); };
  const Ref<Request> call = start_collective(make_ref<WindowedReceives>(*create_world(0), CallSignature{}));
  node.deliver_packets();
  EXPECT_THAT(list_awaited_ranks(*call), ElementsAre(1));

  node.wait(*start_collective(make_ref<EmptySends>(*create_world(1), 1)));
  for (int round = 0; round < 2; ++round) node.deliver_packets();
  EXPECT_EQ(list_awaited_ranks(*call), std::vector<int>(Call::kWindowSize, 2));

  node.wait(*start_collective(make_ref<EmptySends>(*create_world(2), Call::kWindowSize)));
  node.wait(*call);
  EXPECT_FALSE(call->get_completion().error);
}

}  // namespace
}  // namespace libra
