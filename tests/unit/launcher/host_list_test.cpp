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
  EXPECT_EQ(parse_host_file(content, "f"), (Hosts{{"a", 8}, {"b", 3}, {"c", 3}, {"d", 1}}));
}

TEST(HostFile, NamesTheLineOfAnError) {
  for (const auto& [content, message] : {std::pair{"a\nb:x", "f:2: slots=x is not an integer"},
                                         {"a slots=0", "f:1: slots=0 is not an integer"},
                                         {"a 8", "f:1: 8 is not NAME=VALUE"},
                                         {"a slot=8", "f:1: unknown attribute slot"},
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
