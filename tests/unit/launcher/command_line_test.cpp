#include "launcher/command_line.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace libra {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(OptionText, RemovesQuotes) {
  for (const char* text : {"--checkpoint-dir '/a b'\n--resume", "--checkpoint-dir=\"/a b\" --resume\r"}) {
    const JobDescription job = parse_option_text(text).job;
    EXPECT_EQ(job.checkpoint_directory, "/a b");
    EXPECT_EQ(job.start_mode, StartMode::kResume);
  }
}

TEST(OptionText, MayBeEmpty) { EXPECT_EQ(parse_option_text("").job.programs.size(), 1); }

TEST(OptionText, NamesTheCauseOfAnError) {
  for (const auto& [text, message] : {std::pair{"--checkpoint-dir", "--checkpoint-dir needs a value"},
                                      {"--checkpoint-dir --resume", "--checkpoint-dir needs a value"},
                                      {"--checkpoint-dir \"\" --resume", "--checkpoint-dir has an empty value"},
                                      {"--checkpoint-dir '' --resume", "--checkpoint-dir has an empty value"},
                                      {"--checkpoint-dir $LIBRA_UNSET/a", "has an unset variable"},
                                      {"--checkpoint-dir /a b --resume", "'b' is not an option"},
                                      {"--checkpoint-dir '/a", "has an unmatched quote"},
                                      {"--help", "need mpiexec's command line"}}) {
    EXPECT_THAT([options = text] { parse_option_text(options); }, ThrowsMessage<Error>(HasSubstr(message)));
  }
}

}  // namespace
}  // namespace libra
