#include "launcher/host_list.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace libra {
namespace {

using Hosts = std::vector<Host>;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(HostList, ParsesCountsAndMergesRepeatedNames) {
  EXPECT_EQ(parse_host_list("a,b:4, a,user@c,[fd00::1]:2,fd00::2,"),
            (Hosts{{"a", 2}, {"b", 4}, {"user@c", 1}, {"fd00::1", 2}, {"fd00::2", 1}}));
}

TEST(HostFile, AcceptsTheFormsOfMpichAndOpenMpi) {
  const std::string content =
      "\xEF\xBB\xBF# comment\r\n\r\n  a:8 ifhn=a-ib\r\nb\tslots=2 max_slots=4  # comment\nc slots = 3\rb\n\td";
  EXPECT_EQ(parse_host_file(content, "f"), (Hosts{{"a", 8, "a-ib"}, {"b", 3}, {"c", 3}, {"d", 1}}));
}

TEST(HostList, AHostWithAndWithoutALoginIsOneNode) {
  EXPECT_EQ(parse_host_list("a:2,b,u@A"), (Hosts{{"u@A", 3}, {"b", 1}}));
}

TEST(HostList, AcceptsSeparateCountsAndAnyLetterCase) {
  EXPECT_EQ(parse_host_list("A: 2, b 3 c slots=4\nd,a,u@e,U@E"),
            (Hosts{{"A", 3}, {"b", 3}, {"c", 4}, {"d", 1}, {"u@e", 1}, {"U@E", 1}}));
}

TEST(HostList, RefusesANumberAsAHost) {
  EXPECT_THAT([] { parse_host_list("node1,2"); }, ThrowsMessage<Error>(HasSubstr("--hosts: 2 is not a host name")));
}

TEST(HostFile, AcceptsEverySpellingOfTheSlotCount) {
  for (const char* content : {"a SLOTS=2", "a 2", "a\t2", "a: 2", "a :2", "a : 2", "a,2", "a, Slots = 2,", "a np=2",
                              "a max_slots=2", "a Max-Slots=4 slots=2", "a:2 slots=2", "a\nA", "a\n\uFEFFa"}) {
    EXPECT_EQ(parse_host_file(content, "f"), (Hosts{{"a", 2}})) << content;
  }
  EXPECT_EQ(parse_host_file("fd00:: 2\n[::1]: 3\na user=u", "f"), (Hosts{{"fd00::", 2}, {"::1", 3}, {"u@a", 1}}));
}

TEST(HostFile, NamesUtf16) {
  using std::string_literals::operator""s;
  for (const std::string& content : {"\xFF\xFEn\0\n\0"s, "\xFE\xFF\0n\0\n"s, "n\0\n\0"s}) {
    EXPECT_THAT([&] { parse_host_file(content, "f"); }, ThrowsMessage<Error>(HasSubstr("--hostfile=f is UTF-16")));
  }
}

TEST(HostFile, NamesTheLineOfAnError) {
  for (const auto& [content, message] : {std::pair{"a\nb:x", "f:2: slots=x is not an integer"},
                                         {"a slots=0", "f:1: slots=0 is not an integer"},
                                         {"a b", "f:1: b is neither a slot count nor NAME=VALUE"},
                                         {"a:2 slots=4", "f:1: a has two slot counts, 2 and 4"},
                                         {"a\n2", "f:2: 2 is not a host name"},
                                         {"a\xC2\xA0slots=2", "f:1: column 2 has a character that is not ASCII"},
                                         {"a solts=8", "f:1: unknown attribute solts"},
                                         {"-oProxyCommand", "f:1: -oProxyCommand is not a host name"},
                                         {"a;b", "f:1: a;b is not a host name"},
                                         {"# a\n", "--hostfile=f lists no host"}}) {
    EXPECT_THAT([text = content] { parse_host_file(text, "f"); }, ThrowsMessage<Error>(HasSubstr(message)));
  }
}

TEST(SlurmHosts, ExpandsRangesAndTaskCounts) {
  EXPECT_EQ(parse_slurm_hosts("n[08-10,3],login,r[1-2]x[0]", "8(x2),2,1(x4)"),
            (Hosts{{"n08", 8}, {"n09", 8}, {"n10", 2}, {"n3", 1}, {"login", 1}, {"r1x0", 1}, {"r2x0", 1}}));
}

}  // namespace
}  // namespace libra
