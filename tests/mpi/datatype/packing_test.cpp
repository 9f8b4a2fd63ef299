#include <array>

#include "mpi/datatype/fixture.h"

namespace libra::test {
namespace {

using PackingTest = DatatypeTest;
using Octets = std::vector<unsigned char>;

template <typename Value>
void expect_external32(Value value, MPI_Datatype type, const Octets& expected) {
  MPI_Aint size = 0;
  MPI_Pack_external_size("external32", 1, type, &size);
  Octets external(size);
  MPI_Aint position = 0;
  MPI_Pack_external("external32", &value, 1, type, external.data(), size, &position);
  EXPECT_EQ(external, expected);
  Value decoded{};
  position = 0;
  MPI_Unpack_external("external32", external.data(), size, &position, &decoded, 1, type);
  EXPECT_EQ(decoded, value);
  EXPECT_EQ(position, size);
}

TEST_F(PackingTest, External32HasTheStandardEncoding) {
  expect_external32(0x01020304, MPI_INT, {1, 2, 3, 4});
  expect_external32(-2L, MPI_LONG, {0xff, 0xff, 0xff, 0xfe});
  expect_external32(L'\x20ac', MPI_WCHAR, {0x20, 0xac});
  expect_external32(std::array{1.0F, -2.0F}, MPI_C_FLOAT_COMPLEX, {0x3f, 0x80, 0, 0, 0xc0, 0, 0, 0});
  expect_external32(1.5L, MPI_LONG_DOUBLE, {0x3f, 0xff, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0});
}

TEST_F(PackingTest, PackedMessageMatchesAStructAtAbsoluteAddresses) {
  int step = get_rank();
  double depth = step + 0.5;
  char packed[12];
  int position = 0;
  MPI_Pack(&step, 1, MPI_INT, packed, sizeof packed, &position, MPI_COMM_WORLD);
  MPI_Pack(&depth, 1, MPI_DOUBLE, packed, sizeof packed, &position, MPI_COMM_WORLD);
  Addresses addresses(2);
  MPI_Get_address(&step, &addresses[0]);
  MPI_Get_address(&depth, &addresses[1]);
  MPI_Type_create_struct(2, Integers{1, 1}.data(), addresses.data(), Types{MPI_INT, MPI_DOUBLE}.data(), add_type());
  MPI_Sendrecv(packed, position, MPI_PACKED, get_next_rank(), 0, MPI_BOTTOM, 1, commit_last_type(), get_previous_rank(),
               0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  EXPECT_EQ(step, get_previous_rank());
  EXPECT_EQ(depth, get_previous_rank() + 0.5);
}

// The blocks of 12 and 20 bytes do not divide a fragment, and both types are freed while their requests are active.
TEST_F(PackingTest, MessagesOfEveryProtocolChangeLayout) {
  for (const int group_count : {1, 1000, 200'000}) {
    const Integers source = create_sequence(group_count * 20, get_rank());
    Integers destination(group_count * 21, -1);
    Integers expected = destination;
    for (int index = 0; index < group_count * 15; ++index) {
      expected[index / 5 * 7 + index % 5] = get_previous_rank() + index / 3 * 4 + index % 3;
    }
    Types types(2);
    MPI_Type_vector(group_count * 5, 3, 4, MPI_INT, &types[0]);
    MPI_Type_vector(group_count * 3, 5, 7, MPI_INT, &types[1]);
    for (MPI_Datatype& type : types) MPI_Type_commit(&type);
    MPI_Request requests[2];
    MPI_Isend(source.data(), 1, types[0], get_next_rank(), 0, MPI_COMM_WORLD, &requests[0]);
    MPI_Irecv(destination.data(), 1, types[1], get_previous_rank(), 0, MPI_COMM_WORLD, &requests[1]);
    for (MPI_Datatype& type : types) MPI_Type_free(&type);
    MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    EXPECT_EQ(destination, expected) << "group_count = " << group_count;
  }
}

TEST_F(PackingTest, ShortMessageFillsPartOfAnInstance) {
  MPI_Type_vector(3, 1, 2, MPI_INT, add_type());
  MPI_Datatype type = commit_last_type();
  Integers destination(5, -1);
  MPI_Status status;
  MPI_Sendrecv(Integers{7, 8}.data(), 2, MPI_INT, get_next_rank(), 0, destination.data(), 1, type, get_previous_rank(),
               0, MPI_COMM_WORLD, &status);
  EXPECT_EQ(destination, (Integers{7, -1, 8, -1, -1}));
  Integers counts(2);
  MPI_Get_count(&status, type, &counts[0]);
  MPI_Get_elements(&status, type, &counts[1]);
  EXPECT_EQ(counts, (Integers{MPI_UNDEFINED, 2}));
}

}  // namespace
}  // namespace libra::test
