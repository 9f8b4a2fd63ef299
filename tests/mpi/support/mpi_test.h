// Support for GoogleTest programs that run on every rank. MPI is initialized, and a barrier follows each test. An MPI
// error outside EXPECT_MPI_ERROR fails the test and the call returns, so return codes need no checks.
#pragma once

#include <gmock/gmock.h>
#include <mpix.h>

#include <functional>
#include <string>

namespace libra::test {

int get_rank(MPI_Comm communicator = MPI_COMM_WORLD);
int get_size(MPI_Comm communicator = MPI_COMM_WORLD);
// The neighbours in a ring of all world ranks.
int get_next_rank();
int get_previous_rank();

int get_error_class(int code);
std::string get_error_string(int code);

// Checks that `call` returns an error of `expected_class` whose text contains `expected_text`.
testing::AssertionResult check_error(const std::function<int()>& call, int expected_class,
                                     const std::string& expected_text = "");

// Makes errors on MPI_COMM_WORLD, MPI_COMM_SELF and the communicators derived from them test failures.
void install_test_error_handler();

}  // namespace libra::test

// EXPECT_MPI_ERROR(MPI_Send(...), MPI_ERR_TAG) or EXPECT_MPI_ERROR(MPI_Send(...), MPI_ERR_TAG, "tag = -1").
#define EXPECT_MPI_ERROR(call, ...) EXPECT_TRUE(::libra::test::check_error([&] { return call; }, __VA_ARGS__))
