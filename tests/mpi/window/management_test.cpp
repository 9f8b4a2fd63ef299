#include <array>

#include "mpi/window/fixture.h"

namespace libra::test {
namespace {

template <typename Value>
Value* get_attribute(MPI_Win window, int key) {
  Value* value = nullptr;
  int is_set = 0;
  MPI_Win_get_attr(window, key, static_cast<void*>(&value), &is_set);
  return is_set != 0 ? value : nullptr;
}

TEST_P(WindowTest, HasThePredefinedAttributesAndTheGroup) {
  create_window(3 + rank_);
  const bool is_dynamic = GetParam() == MPI_WIN_FLAVOR_DYNAMIC;
  EXPECT_EQ(get_attribute<long>(window_, MPI_WIN_BASE), is_dynamic ? MPI_BOTTOM : elements_.data());
  EXPECT_EQ(*get_attribute<MPI_Aint>(window_, MPI_WIN_SIZE), is_dynamic ? 0 : elements_.size_bytes());
  EXPECT_EQ(*get_attribute<int>(window_, MPI_WIN_DISP_UNIT), is_dynamic ? 1 : sizeof(long));
  EXPECT_EQ(*get_attribute<int>(window_, MPI_WIN_CREATE_FLAVOR), GetParam());
  EXPECT_EQ(*get_attribute<int>(window_, MPI_WIN_MODEL), MPI_WIN_UNIFIED);
  MPI_Group group = MPI_GROUP_NULL;
  int rank = -1;
  MPI_Win_get_group(window_, &group);
  MPI_Group_rank(group, &rank);
  MPI_Group_free(&group);
  EXPECT_EQ(rank, rank_);
}

TEST_P(WindowTest, KeepsItsNameHintsAndAttributesUntilItIsFreed) {
  create_window(1);
  std::array<char, MPI_MAX_OBJECT_NAME> text{};
  int length = 0, is_set = 0, key = MPI_KEYVAL_INVALID, deletion_count = 0;
  MPI_Win_set_name(window_, "halo  ");
  MPI_Win_get_name(MPI_Win_fromint(MPI_Win_toint(window_)), text.data(), &length);
  EXPECT_STREQ(text.data(), "halo");
  MPI_Info info = MPI_INFO_NULL;
  MPI_Info_create(&info);
  MPI_Info_set(info, "accumulate_ordering", "rar,waw");
  MPI_Info_set(info, "no_locks", "perhaps");
  MPI_Win_set_info(window_, info);
  MPI_Info_free(&info);
  MPI_Win_get_info(window_, &info);
  for (const auto& [name, value] : {std::pair{"accumulate_ordering", "rar,waw"}, {"no_locks", "false"}}) {
    MPI_Info_get_string(info, name, &(length = text.size()), text.data(), &is_set);
    EXPECT_STREQ(text.data(), value);
  }
  MPI_Info_free(&info);
  const auto count_deletion = [](MPI_Win, int, void* value, void*) { return ++*static_cast<int*>(value), MPI_SUCCESS; };
  MPI_Win_create_keyval(MPI_WIN_NULL_COPY_FN, count_deletion, &key, nullptr);
  MPI_Win_set_attr(window_, key, &deletion_count);
  EXPECT_EQ(get_attribute<int>(window_, key), &deletion_count);
  MPI_Win_free_keyval(&key);
  MPI_Win freed_window = window_;
  MPI_Win_free(&window_);
  EXPECT_EQ(deletion_count, 1);
  EXPECT_MPI_ERROR(MPI_Win_sync(freed_window), MPI_ERR_WIN);
}

TEST_P(WindowTest, PartsInSharedMemoryCanBeQueried) {
  create_window(rank_);
  MPI_Aint size = -1;
  int unit = 0;
  long* base = nullptr;
  const auto query = [&](int rank) {
    return MPI_Win_shared_query(window_, rank, &size, &unit, static_cast<void*>(&base));
  };
  if (GetParam() == MPI_WIN_FLAVOR_DYNAMIC) {
    EXPECT_MPI_ERROR(query(0), MPI_ERR_RMA_FLAVOR);
    return;
  }
  MPI_Win_lock_all(MPI_MODE_NOCHECK, window_);
  if (rank_ > 0) elements_.back() = rank_;
  MPI_Win_sync(window_);
  MPI_Barrier(communicator_);
  MPI_Win_sync(window_);
  for (int rank = 0; rank < size_; ++rank) {
    query(rank);
    EXPECT_EQ(size == 0 ? rank : base[rank - 1], rank);
    if (GetParam() != MPI_WIN_FLAVOR_SHARED) continue;
    EXPECT_EQ(size, rank * sizeof(long));
    EXPECT_EQ(base - elements_.data(), (rank * (rank - 1) - rank_ * (rank_ - 1)) / 2);
  }
  MPI_Win_unlock_all(window_);
  query(MPI_PROC_NULL);
  EXPECT_THAT(size, testing::AnyOf(GetParam() == MPI_WIN_FLAVOR_SHARED && size_ > 1 ? 8 : 0, 8));
}

TEST(DynamicWindowTest, OneAccessSpansSeparateRegionsUntilOneIsDetached) {
  std::array<long, 5> values{};
  MPI_Win window = MPI_WIN_NULL;
  MPI_Win_create_dynamic(MPI_INFO_NULL, MPI_COMM_WORLD, &window);
  install_window_error_handler(window);
  for (const int index : {0, 1, 4}) MPI_Win_attach(window, &values[index], sizeof(long));
  EXPECT_MPI_ERROR(MPI_Win_attach(window, &values[3], 9), MPI_ERR_RMA_ATTACH, "overlaps");
  EXPECT_MPI_ERROR(MPI_Win_detach(window, &values[3]), MPI_ERR_ARG, "not attached");
  MPI_Aint address = 0;
  MPI_Get_address(values.data(), &address);
  MPI_Sendrecv_replace(&address, 1, MPI_AINT, get_previous_rank(), 0, get_next_rank(), 0, MPI_COMM_WORLD,
                       MPI_STATUS_IGNORE);
  MPI_Datatype type = MPI_DATATYPE_NULL;
  MPI_Type_indexed(2, std::array{2, 1}.data(), std::array{0, 4}.data(), MPI_LONG, &type);
  MPI_Type_commit(&type);
  const auto put = [&] {
    MPI_Win_fence(0, window);
    const int code = MPI_Put(std::array{1L, 2L, 3L}.data(), 3, MPI_LONG, get_next_rank(), address, 1, type, window);
    return std::max(code, MPI_Win_fence(0, window));
  };
  put();
  EXPECT_THAT(values, testing::ElementsAre(1, 2, 0, 0, 3));
  MPI_Win_detach(window, &values[4]);
  EXPECT_MPI_ERROR(put(), MPI_ERR_RMA_RANGE);
  MPI_Type_free(&type);
  MPI_Win_free(&window);
}

}  // namespace
}  // namespace libra::test
