#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

// More than the library's own send buffer, so the attached buffer stays in use until the receive.
constexpr int kUnstagedCount = 17 << 20;

TEST(BufferedSendTest, NeedsAnAttachedBuffer) {
  EXPECT_MPI_ERROR(RingMessage(0).send_with(MPI_Bsend), MPI_ERR_BUFFER, "no buffer is attached");
}

TEST(BufferedSendTest, CompletesLocallyUntilTheBufferIsFull) {
  RingMessage message(1, kUnstagedCount);
  const MPI_Count size = sizeof(int) * kUnstagedCount + MPI_BSEND_OVERHEAD;
  const auto storage = std::make_unique_for_overwrite<char[]>(size);
  MPI_Buffer_attach_c(storage.get(), size);
  EXPECT_MPI_ERROR(MPI_Buffer_attach(storage.get(), 8), MPI_ERR_BUFFER, "already attached");
  message.send_with(MPI_Bsend);
  std::ranges::fill(message.input, 0);
  EXPECT_MPI_ERROR(RingMessage(2).send_with(MPI_Bsend), MPI_ERR_BUFFER, "4 bytes does not fit");
  MPI_Request flush;
  MPI_Buffer_iflush(&flush);
  MPI_Barrier(MPI_COMM_WORLD);
  message.receive();
  MPI_Wait(&flush, MPI_STATUS_IGNORE);
  EXPECT_TRUE(message.has_expected_output());
  void* address = nullptr;
  MPI_Count detached_size = 0;
  MPI_Buffer_detach_c(&address, &detached_size);
  EXPECT_EQ(address, storage.get());
  EXPECT_EQ(detached_size, size);
}

TEST(BufferedSendTest, CommunicatorBufferServesOnlyItsCommunicator) {
  char storage[sizeof(int) + MPI_BSEND_OVERHEAD];
  MPI_Comm_attach_buffer(MPI_COMM_WORLD, storage, sizeof storage);
  for (int tag = 0; tag < 20; ++tag) {
    RingMessage message(tag);
    message.send_with(MPI_Bsend);
    message.receive();
    MPI_Comm_flush_buffer(MPI_COMM_WORLD);
    EXPECT_TRUE(message.has_expected_output());
  }
  EXPECT_MPI_ERROR(MPI_Bsend(storage, 1, MPI_CHAR, 0, 0, MPI_COMM_SELF), MPI_ERR_BUFFER);
  void* address = nullptr;
  int size = 0;
  MPI_Comm_detach_buffer(MPI_COMM_WORLD, &address, &size);
  EXPECT_EQ(address, storage);
}

TEST(BufferedSendTest, MessageToSelfOccupiesTheBufferUntilItsReceiveOrAFlush) {
  constexpr int kCount = 50'000;
  const auto send = [](int tag) {
    return MPI_Bsend(create_payload(0, tag, kCount).data(), kCount, MPI_INT, 0, tag, MPI_COMM_SELF);
  };
  const auto receive = [](int tag) {
    std::vector<int> output(kCount);
    MPI_Recv(output.data(), kCount, MPI_INT, 0, tag, MPI_COMM_SELF, MPI_STATUS_IGNORE);
    EXPECT_EQ(output, create_payload(0, tag, kCount));
  };
  std::vector<char> storage(sizeof(int) * kCount + MPI_BSEND_OVERHEAD);
  MPI_Buffer_attach_c(storage.data(), std::ssize(storage));
  send(1);
  EXPECT_MPI_ERROR(send(2), MPI_ERR_BUFFER, "does not fit");
  receive(1);
  send(3);
  void* address = nullptr;
  int size = 0;
  MPI_Buffer_detach(&address, &size);
  receive(3);
}

TEST(BufferedSendTest, PendingMessagesOfSimilarSizesKeepTheirData) {
  MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0);
  for (int round = 0; round < 3; ++round) {
    std::array messages = {RingMessage(round, kLargeCount - round), RingMessage(10 + round, kLargeCount - 7),
                           RingMessage(20 + round, 5)};
    for (RingMessage& message : messages) message.send_with(MPI_Bsend);
    for (RingMessage& message : messages) {
      message.receive();
      EXPECT_TRUE(message.has_expected_output());
    }
  }
  void* address = nullptr;
  int size = 0;
  MPI_Buffer_detach(&address, &size);
}

TEST(BufferedSendTest, RejectsInvalidBuffers) {
  char byte = 0;
  EXPECT_MPI_ERROR(MPI_Buffer_attach(&byte, -1), MPI_ERR_ARG, "size = -1");
  EXPECT_MPI_ERROR(MPI_Buffer_attach(nullptr, 8), MPI_ERR_BUFFER);
}

}  // namespace
}  // namespace libra::test
