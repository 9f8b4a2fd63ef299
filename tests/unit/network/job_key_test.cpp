#include "network/job_key.h"

#include <unistd.h>

#include <fstream>

#include "support/error_matcher.h"

namespace libra {
namespace {

class JobKeyTest : public testing::Test {
 protected:
  ~JobKeyTest() override { ::unlink(path_.c_str()); }

  JobKey read_key_with_content(const std::string& content) const {
    std::ofstream(path_) << content;
    return read_job_key(path_);
  }

  const std::string path_ = testing::TempDir() + "libra-key-" + std::to_string(::getpid());
};

TEST_F(JobKeyTest, DependsOnTheContentButNotOnWhiteSpaceOrAByteOrderMark) {
  EXPECT_EQ(read_key_with_content("secret").bytes, read_key_with_content("secret\r\n").bytes);
  EXPECT_EQ(read_key_with_content("one\ntwo\n").bytes, read_key_with_content("\xEF\xBB\xBF one\r\ntwo").bytes);
  EXPECT_NE(read_key_with_content("\xFF\xFEsecret").bytes, read_key_with_content("secret").bytes);
  EXPECT_NE(read_key_with_content("secret").bytes, read_key_with_content("secreu").bytes);
  EXPECT_NE(generate_job_key().bytes, generate_job_key().bytes);
}

TEST_F(JobKeyTest, ErrorsNameTheFile) {
  EXPECT_THAT([&] { read_job_key(path_); }, testing::ThrowsMessage<Error>(testing::HasSubstr(path_)));
  EXPECT_THAT([&] { read_key_with_content(" \n"); }, throws_error(ErrorClass::kArgument, path_ + "' is empty"));
  EXPECT_THAT([&] { read_key_with_content("\xEF\xBB\xBF\r\n"); }, throws_error(ErrorClass::kArgument, "' is empty"));
  EXPECT_THAT([&] { read_key_with_content({"\xFF\xFEk\0", 4}); }, throws_error(ErrorClass::kArgument, "' is UTF-16"));
  EXPECT_THAT([&] { read_key_with_content(std::string(kMiB + 1, 'k')); },
              throws_error(ErrorClass::kArgument, path_ + "' is larger than"));
}

}  // namespace
}  // namespace libra
