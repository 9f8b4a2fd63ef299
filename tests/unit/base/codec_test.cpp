#include "base/codec.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <set>

namespace libra {
namespace {

struct Record {
  std::string name;
  std::map<int, std::vector<std::string>> lists;
  std::set<int> numbers;
  std::optional<double> ratio;
  std::variant<bool, std::array<std::uint8_t, 2>> choice;

  LIBRA_FIELDS(name, lists, numbers, ratio, choice)
};

const Record kRecord{"halo", {{3, {"a", ""}}}, {5, 7}, 0.5, std::array<std::uint8_t, 2>{1, 2}};

TEST(Codec, DecodesWhatItEncodes) {
  const auto decoded = decode<Record>(encode(kRecord));
  EXPECT_EQ(std::as_const(decoded).get_fields(), kRecord.get_fields());
}

TEST(Codec, RejectsEveryTruncationAndTrailingBytes) {
  Bytes bytes = encode(kRecord);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode<Record>(ByteView(bytes).first(size)), Error);
  }
  bytes.push_back(std::byte{0});
  EXPECT_THROW(decode<Record>(bytes), Error);
}

TEST(Codec, RejectsCountBeyondInput) {
  EXPECT_THROW(decode<std::vector<std::int64_t>>(encode(UINT32_MAX)), Error);
  EXPECT_THROW(decode<std::vector<std::string>>(encode(UINT32_MAX)), Error);
}

}  // namespace
}  // namespace libra
