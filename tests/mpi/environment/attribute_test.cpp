#include <climits>

#include "mpi/support/mpi_test.h"

namespace libra::test {
namespace {

struct CommunicatorCalls {
  using Handle = MPI_Comm;
  static inline const Handle kPredefined = MPI_COMM_SELF;
  static constexpr auto create_key = MPI_Comm_create_keyval;
  static constexpr auto free_key = MPI_Comm_free_keyval;
  static constexpr auto set_attribute = MPI_Comm_set_attr;
  static constexpr auto get_attribute = MPI_Comm_get_attr;
  static constexpr auto delete_attribute = MPI_Comm_delete_attr;
  static constexpr auto duplicate_object = MPI_Comm_dup;
  static constexpr auto free_object = MPI_Comm_free;
};

struct DatatypeCalls {
  using Handle = MPI_Datatype;
  static inline const Handle kPredefined = MPI_INT;
  static constexpr auto create_key = MPI_Type_create_keyval;
  static constexpr auto free_key = MPI_Type_free_keyval;
  static constexpr auto set_attribute = MPI_Type_set_attr;
  static constexpr auto get_attribute = MPI_Type_get_attr;
  static constexpr auto delete_attribute = MPI_Type_delete_attr;
  static constexpr auto duplicate_object = MPI_Type_dup;
  static constexpr auto free_object = MPI_Type_free;
};

// Attribute values are integers, and a copy is one higher than its original.
template <typename Calls>
class AttributeTest : public testing::Test {
 protected:
  using Handle = typename Calls::Handle;

  void SetUp() override {
    Calls::duplicate_object(Calls::kPredefined, &object);
    Calls::create_key(copy_value, delete_value, &key, this);
    set_value(10);
  }

  static int copy_value(Handle, int, void* test, void* value, void* copy, int* is_copied) {
    *static_cast<std::intptr_t*>(copy) = reinterpret_cast<std::intptr_t>(value) + 1;
    *is_copied = 1;
    return static_cast<AttributeTest*>(test)->callback_result;
  }
  static int delete_value(Handle, int, void* value, void* test) {
    static_cast<AttributeTest*>(test)->deleted_values.push_back(reinterpret_cast<std::intptr_t>(value));
    return static_cast<AttributeTest*>(test)->callback_result;
  }

  void set_value(std::intptr_t value) { Calls::set_attribute(object, key, reinterpret_cast<void*>(value)); }
  std::intptr_t get_value(Handle handle) {
    std::intptr_t value = 0;
    int is_set = 0;
    Calls::get_attribute(handle, key, &value, &is_set);
    return is_set != 0 ? value : -1;
  }

  Handle object{};
  int key = MPI_KEYVAL_INVALID;
  int callback_result = MPI_SUCCESS;
  std::vector<std::intptr_t> deleted_values;
};

using CallSets = testing::Types<CommunicatorCalls, DatatypeCalls>;
TYPED_TEST_SUITE(AttributeTest, CallSets);

TYPED_TEST(AttributeTest, ReplacingAndDeletingCallTheDeleteCallback) {
  this->set_value(20);
  EXPECT_EQ(this->get_value(this->object), 20);
  TypeParam::delete_attribute(this->object, this->key);
  EXPECT_EQ(this->get_value(this->object), -1);
  TypeParam::free_object(&this->object);
  EXPECT_THAT(this->deleted_values, testing::ElementsAre(10, 20));
}

TYPED_TEST(AttributeTest, FreedKeyWorksUntilItsLastAttributeIsDeleted) {
  int key = this->key;
  TypeParam::free_key(&key);
  EXPECT_EQ(key, MPI_KEYVAL_INVALID);
  typename TypeParam::Handle copy;
  TypeParam::duplicate_object(this->object, &copy);
  EXPECT_EQ(this->get_value(copy), 11);
  TypeParam::free_object(&copy);
  TypeParam::free_object(&this->object);
  EXPECT_THAT(this->deleted_values, testing::ElementsAre(11, 10));
  EXPECT_MPI_ERROR(TypeParam::set_attribute(TypeParam::kPredefined, this->key, nullptr), MPI_ERR_KEYVAL);
}

TYPED_TEST(AttributeTest, FailingCallbacksFailTheCall) {
  this->callback_result = MPI_ERR_IO;
  typename TypeParam::Handle copy;
  EXPECT_MPI_ERROR(TypeParam::duplicate_object(this->object, &copy), MPI_ERR_IO);
  EXPECT_MPI_ERROR(TypeParam::free_object(&this->object), MPI_ERR_IO);
  EXPECT_EQ(this->get_value(this->object), 10);
  this->callback_result = MPI_SUCCESS;
  TypeParam::free_object(&this->object);
}

TEST(CommunicatorAttributeTest, PredefinedCallbacksWorkThroughDeprecatedCalls) {
  for (MPI_Comm_copy_attr_function* copy_function : {MPI_COMM_DUP_FN, MPI_COMM_NULL_COPY_FN}) {
    int key = MPI_KEYVAL_INVALID;
    MPI_Keyval_create(copy_function, MPI_COMM_NULL_DELETE_FN, &key, nullptr);
    MPI_Attr_put(MPI_COMM_WORLD, key, &key);
    MPI_Comm copy;
    MPI_Comm_dup(MPI_COMM_WORLD, &copy);
    int* value = nullptr;
    int is_set = 0;
    MPI_Attr_get(copy, key, &value, &is_set);
    EXPECT_EQ(value, copy_function == MPI_COMM_DUP_FN ? &key : nullptr);
    EXPECT_MPI_ERROR(MPI_Type_set_attr(MPI_INT, key, nullptr), MPI_ERR_KEYVAL);
    MPI_Comm_free(&copy);
    MPI_Attr_delete(MPI_COMM_WORLD, key);
    MPI_Keyval_free(&key);
  }
}

TEST(CommunicatorAttributeTest, PredefinedAttributesAreReadOnly) {
  for (const auto& [key, expected_value] : {std::pair(MPI_TAG_UB, INT_MAX), {MPI_UNIVERSE_SIZE, get_size()}}) {
    int* value = nullptr;
    int is_set = 0;
    MPI_Comm_get_attr(MPI_COMM_WORLD, key, &value, &is_set);
    EXPECT_THAT(value, testing::Pointee(expected_value));
  }
  EXPECT_MPI_ERROR(MPI_Comm_set_attr(MPI_COMM_WORLD, MPI_TAG_UB, nullptr), MPI_ERR_KEYVAL);
}

}  // namespace
}  // namespace libra::test
