#include "mpi/window/fixture.h"

#include <algorithm>

namespace libra::test {
namespace {

void forward_error(MPI_Win* /*window*/, int* code, ...) { MPI_Comm_call_errhandler(MPI_COMM_SELF, *code); }

// The reversed order makes ranks differ from world ranks.
MPI_Comm create_communicator(int flavor) {
  MPI_Comm communicator = MPI_COMM_NULL;
  flavor == MPI_WIN_FLAVOR_SHARED
      ? MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, -get_rank(), MPI_INFO_NULL, &communicator)
      : MPI_Comm_split(MPI_COMM_WORLD, 0, -get_rank(), &communicator);
  return communicator;
}

std::string get_flavor_name(const testing::TestParamInfo<int>& info) {
  return std::array{"Create", "Allocate", "Dynamic", "Shared"}.at(info.param - MPI_WIN_FLAVOR_CREATE);
}

}  // namespace

void install_window_error_handler(MPI_Win window) {
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
  MPI_Win_create_errhandler(forward_error, &handler);
  MPI_Win_set_errhandler(window, handler);
  MPI_Errhandler_free(&handler);
}

WindowTest::WindowTest() : communicator_(create_communicator(GetParam())) {}

WindowTest::~WindowTest() {
  if (window_ != MPI_WIN_NULL) MPI_Win_free(&window_);
  for (MPI_Datatype& type : types_) MPI_Type_free(&type);
  for (MPI_Group& group : groups_) MPI_Group_free(&group);
  MPI_Comm_free(&communicator_);
}

void WindowTest::create_window(int count) {
  const auto byte_count = static_cast<MPI_Aint>(count * sizeof(long));
  storage_.resize(count);
  long* base = storage_.data();
  if (GetParam() == MPI_WIN_FLAVOR_CREATE) {
    MPI_Win_create(base, byte_count, sizeof(long), MPI_INFO_NULL, communicator_, &window_);
  } else if (GetParam() == MPI_WIN_FLAVOR_DYNAMIC) {
    MPI_Win_create_dynamic(MPI_INFO_NULL, communicator_, &window_);
    MPI_Win_attach(window_, base, byte_count);
    addresses_.resize(size_);
    MPI_Get_address(base, &addresses_[rank_]);
    MPI_Allgather(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, addresses_.data(), 1, MPI_AINT, communicator_);
  } else {
    const auto allocate = GetParam() == MPI_WIN_FLAVOR_SHARED ? MPI_Win_allocate_shared : MPI_Win_allocate;
    allocate(byte_count, sizeof(long), MPI_INFO_NULL, communicator_, static_cast<void*>(&base), &window_);
  }
  install_window_error_handler(window_);
  elements_ = std::span(base, count);
  std::ranges::fill(elements_, 0);
  MPI_Barrier(communicator_);
}

MPI_Aint WindowTest::locate(int rank, MPI_Aint index) const {
  return addresses_.empty() ? index : MPI_Aint_add(addresses_[rank], index * MPI_Aint{sizeof(long)});
}

std::vector<long> WindowTest::read_elements() const {
  MPI_Barrier(communicator_);
  std::vector<long> elements(elements_.begin(), elements_.end());
  MPI_Barrier(communicator_);
  return elements;
}

MPI_Datatype WindowTest::keep_type(MPI_Datatype type) {
  MPI_Type_commit(&type);
  return types_.emplace_back(type);
}

MPI_Group WindowTest::keep_group(const std::vector<int>& ranks) {
  MPI_Comm_group(communicator_, &groups_.emplace_back());
  MPI_Group group = MPI_GROUP_NULL;
  MPI_Group_incl(groups_.back(), static_cast<int>(ranks.size()), ranks.data(), &group);
  return groups_.emplace_back(group);
}

INSTANTIATE_TEST_SUITE_P(, WindowTest,
                         testing::Values(MPI_WIN_FLAVOR_CREATE, MPI_WIN_FLAVOR_ALLOCATE, MPI_WIN_FLAVOR_DYNAMIC,
                                         MPI_WIN_FLAVOR_SHARED),
                         get_flavor_name);

}  // namespace libra::test
