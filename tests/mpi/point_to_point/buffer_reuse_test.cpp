#include "mpi/support/ring_messages.h"

namespace libra::test {
namespace {

TEST(BufferReuseTest, ReceivedSendsToSelfFreeTheAttachedBuffer) {
  constexpr int kMessageCount = 200;
  constexpr int kMessageSize = 100'000;
  std::vector<char> storage(std::size_t{kMessageCount} * (kMessageSize + MPI_BSEND_OVERHEAD));
  std::vector<char> data(storage.size() - MPI_BSEND_OVERHEAD);
  int size = static_cast<int>(storage.size());
  MPI_Buffer_attach(storage.data(), size);
  for (int index = 0; index < kMessageCount; ++index)
    MPI_Bsend(data.data(), kMessageSize, MPI_BYTE, 0, 0, MPI_COMM_SELF);
  for (int index = 0; index < kMessageCount; ++index) {
    MPI_Recv(data.data(), kMessageSize, MPI_BYTE, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
  }
  const int byte_count = static_cast<int>(data.size());
  const int code = MPI_Bsend(data.data(), byte_count, MPI_BYTE, 0, 0, MPI_COMM_SELF);
  EXPECT_EQ(code, MPI_SUCCESS);
  if (code == MPI_SUCCESS) MPI_Recv(data.data(), byte_count, MPI_BYTE, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE);
  void* address = nullptr;
  MPI_Buffer_detach(static_cast<void*>(&address), &size);
}

}  // namespace
}  // namespace libra::test
