#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "image/host_fingerprint.h"
#include "image/image_format.h"
#include "unit/image/subject_process.h"

namespace libra {
namespace {

using testing::HasSubstr;

MATCHER_P(HasKind, kind, "") {
  *result_listener << "with the text \"" << arg.get_text() << '"';
  return arg.kind == kind;
}

MATCHER_P(IsRefusal, cause, "") {
  *result_listener << "with the text \"" << arg.get_text() << '"';
  return arg.kind == ImageMessageKind::kRefused && arg.get_text().find(cause) != std::string_view::npos;
}

class ImageTest : public testing::Test {
 protected:
  void SetUp() override {
    if (const auto obstacle = find_image_obstacle()) GTEST_SKIP() << *obstacle;
  }
};

// Each image but the first is of a restored process.
void save_and_restore(SubjectProcess& subject, int count, const std::vector<std::string>& prefix = {}) {
  for (int index = 0; index < count; ++index) {
    std::this_thread::sleep_for(std::chrono::microseconds(index * 397 % 3000));
    ASSERT_THAT(subject.save_image(), HasKind(ImageMessageKind::kCaptured));
    ASSERT_THAT(subject.restore_image(prefix), HasKind(ImageMessageKind::kRestored));
  }
}

class ScenarioTest : public ImageTest, public testing::WithParamInterface<const char*> {};

TEST_P(ScenarioTest, ContinuesAfterRestores) {
  SubjectProcess subject(GetParam());
  save_and_restore(subject, 12);
  EXPECT_EQ(subject.finish(), 0);
}

TEST_P(ScenarioTest, ContinuesAfterSaves) {
  if (GetParam() == std::string("library_socket")) GTEST_SKIP() << "the scenario checks the effects of a restore";
  SubjectProcess subject(GetParam());
  for (int index = 0; index < 12; ++index) ASSERT_THAT(subject.save_image(), HasKind(ImageMessageKind::kCaptured));
  EXPECT_EQ(subject.finish(), 0);
}

INSTANTIATE_TEST_SUITE_P(Image, ScenarioTest,
                         testing::Values("heap_and_stack", "protected_memory", "mapped_file", "replaced_mapped_file",
                                         "mapped_output_file", "later_library", "open_files", "scratch_file",
                                         "write_protected_file", "file_locks", "epoll_and_event_counter",
                                         "all_descriptors_used", "lowered_descriptor_limit", "library_socket",
                                         "own_pipes", "computing_threads", "short_lived_threads", "contended_locks",
                                         "held_locks", "thread_identity", "identity_of_lock_owner",
                                         "signals_and_timers", "waits", "interrupted_sleep", "clocks"),
                         [](const auto& test) { return test.param; });

class RefusalTest : public ImageTest, public testing::WithParamInterface<std::pair<const char*, const char*>> {};

TEST_P(RefusalTest, NamesTheCauseAndSavesOnceItHasEnded) {
  SubjectProcess subject(GetParam().first);
  EXPECT_THAT(subject.save_image(), IsRefusal(GetParam().second));
  subject.release_scenario();
  subject.wait_for_scenario();
  save_and_restore(subject, 1);
  EXPECT_EQ(subject.finish(), 0);
}

INSTANTIATE_TEST_SUITE_P(Image, RefusalTest,
                         testing::Values(std::pair{"socket", "is a socket"}, std::pair{"pipe", "is a pipe"},
                                         std::pair{"pipe_to_outside", "is a pipe to a process that is not saved"},
                                         std::pair{"pending_request", "pending request to sssd"},
                                         std::pair{"device", "is a device (/dev/"},
                                         std::pair{"kernel_object", "inotify"}, std::pair{"child", "child process"},
                                         std::pair{"shared_memory", "is shared memory"}),
                         [](const auto& test) { return test.param.first; });

TEST_F(ImageTest, LeavesOutZeroUntouchedAndFilePages) {
  SubjectProcess subject("sparse_memory");
  EXPECT_LT(subject.save_image().byte_count, 33 * kMiB);
  ASSERT_THAT(subject.restore_image(), HasKind(ImageMessageKind::kRestored));
  EXPECT_EQ(subject.finish(), 0);
}

TEST_F(ImageTest, RestoresTheConnectionsOfSystemServicesAsBroken) {
  SubjectProcess subject("service_connections");
  save_and_restore(subject, 2);
  EXPECT_EQ(subject.finish(), 0);
}

TEST_F(ImageTest, ContainsTheCacheOfANameService) {
  SubjectProcess subject("service_cache");
  ASSERT_THAT(subject.save_image(), HasKind(ImageMessageKind::kCaptured));
  std::ofstream(subject.get_directory() / "var/lib/sss/mc/passwd") << "other";
  ASSERT_THAT(subject.restore_image(), HasKind(ImageMessageKind::kRestored));
  EXPECT_EQ(subject.finish(), 0);
}

TEST_F(ImageTest, LeavesOutTheCopyOfAProgramsOwnCheckpoint) {
  SubjectProcess subject("scratch_memory");
  EXPECT_LT(subject.save_image().byte_count, 4 * kMiB);
  save_and_restore(subject, 2);
  EXPECT_EQ(subject.finish(), 0);
}

TEST_F(ImageTest, FrequentFreezesDoNotProlongASleepForever) {
  SubjectProcess subject("long_sleep");
  subject.release_scenario();
  while (!subject.has_exited()) subject.freeze_and_thaw();
  EXPECT_EQ(subject.finish(), 0);
}

// A time namespace stands for a host with another uptime.
TEST_F(ImageTest, ClocksAndDeadlinesContinueOnAHostWithAnotherUptime) {
  const auto create_prefix = [](int day_count) -> std::vector<std::string> {
    return {"unshare", "--map-current-user", "--time", "--monotonic", std::to_string(86'400 * day_count)};
  };
  if (std::system("unshare --map-current-user --time --monotonic 1 true") != 0) GTEST_SKIP() << "no time namespaces";
  for (const char* scenario : {"clocks", "waits"}) {
    SubjectProcess subject(scenario, create_prefix(2));
    for (const int day_count : {0, 5, 1, 3, 0}) save_and_restore(subject, 2, create_prefix(day_count));
    EXPECT_EQ(subject.finish(), 0) << scenario;
  }
}

// The restorer's vDSO then lies where the image has its own.
TEST_F(ImageTest, ANewThreadWithTheIdOfALockOwnerDoesNotOwnItsLock) {
  const std::vector<std::string> prefix{"unshare", "--map-root-user", "--pid", "--kill-child", "--mount-proc"};
  if (std::system(
          "unshare --map-root-user --pid --kill-child --mount-proc sh -c 'echo 9 >/proc/sys/kernel/ns_last_pid'") != 0)
    GTEST_SKIP() << "no PID namespaces";
  SubjectProcess subject("reused_owner_id");
  save_and_restore(subject, 1, prefix);
  EXPECT_EQ(subject.finish(), 0);
}

TEST_F(ImageTest, RestoresWithoutAddressRandomization) {
  if (std::system("setarch -R true") != 0) GTEST_SKIP() << "address randomization cannot be turned off";
  const std::vector<std::string> prefix{"prlimit", "--stack=4000000", "setarch", "-R"};
  SubjectProcess subject("clocks", prefix);
  save_and_restore(subject, 3, prefix);
  EXPECT_EQ(subject.finish(), 0);
}

// Without randomization, the restorer's mappings would start 128 MiB below the stack.
TEST_F(ImageTest, StackGrowsToTheLimitOfTheImage) {
  if (std::system("prlimit --stack=unlimited: setarch -R true") != 0) GTEST_SKIP() << "the stack cannot be unlimited";
  SubjectProcess subject("large_stack", {"prlimit", "--stack=unlimited:", "setarch", "-R"});
  save_and_restore(subject, 2, {"prlimit", "--stack=8000000:", "setarch", "-R"});
  EXPECT_EQ(subject.finish(), 0);
}

TEST_F(ImageTest, RefusesTheHelperThreadOfTimersAtOnce) {
  SubjectProcess subject("timer_thread");
  const ImageMessage answer = subject.save_image();
  EXPECT_THAT(answer, IsRefusal("SIGEV_THREAD"));
  EXPECT_TRUE(answer.is_permanent);
  EXPECT_EQ(subject.finish(), 0);
}

TEST_F(ImageTest, RefusedSavesDoNotInterruptAReadFromASocket) {
  SubjectProcess subject("socket_reader");
  for (int index = 0; index < 5; ++index) EXPECT_THAT(subject.save_image(), IsRefusal("is a socket"));
  EXPECT_EQ(subject.finish(), 0);
}

TEST_F(ImageTest, RefusesAChangedMappedFileAndAcceptsACopy) {
  SubjectProcess subject("mapped_file");
  subject.save_image();
  const std::filesystem::path path = subject.get_directory() / "input", copy_path = subject.get_directory() / "copy";
  const auto modification_time = std::filesystem::last_write_time(path);
  std::filesystem::copy_file(path, copy_path);
  std::fstream(path).seekp(5000).put('x');
  std::filesystem::last_write_time(path, modification_time);
  EXPECT_THAT(subject.restore_image(), IsRefusal("input has changed"));
  std::filesystem::rename(copy_path, path);
  ASSERT_THAT(subject.restore_image(), HasKind(ImageMessageKind::kRestored));
  EXPECT_EQ(subject.finish(), 0);
}

TEST_F(ImageTest, RefusesAShortenedOrMissingOutputFile) {
  SubjectProcess subject("open_files");
  subject.save_image();
  const std::filesystem::path path = subject.get_directory() / "directory/output";
  std::filesystem::resize_file(path, 3);
  EXPECT_THAT(subject.restore_image(), IsRefusal("output has 3 bytes, but had at least 6"));
  std::filesystem::remove(path);
  EXPECT_THAT(subject.restore_image(), IsRefusal("output: No such file"));
}

TEST_F(ImageTest, RefusesAnotherProcessorOrFormat) {
  SubjectProcess subject("mapped_file");
  subject.save_image();
  image::ImageHeader header{};
  ASSERT_EQ(::pread(subject.get_image_descriptor(), &header, sizeof header, SubjectProcess::kImageOffset),
            sizeof header);
  const auto restore_with = [&](const auto& change) {
    image::ImageHeader changed_header = header;
    change(changed_header);
    EXPECT_GT(::pwrite(subject.get_image_descriptor(), &changed_header, sizeof header, SubjectProcess::kImageOffset),
              0);
    return subject.restore_image();
  };
  EXPECT_THAT(restore_with([](auto& changed) { changed.host.instruction_sets = UINT64_MAX; }),
              IsRefusal("lacks the instruction sets"));
  EXPECT_THAT(restore_with([](auto& changed) { ++changed.host.register_area_size; }), IsRefusal("register layout"));
  EXPECT_THAT(restore_with([](auto& changed) { ++changed.version; }), IsRefusal("has format 2"));
  EXPECT_THAT(restore_with([](auto& changed) { changed.mappings.byte_count = UINT64_MAX; }), IsRefusal("invalid size"));
  EXPECT_THAT(restore_with([](auto& changed) { changed.memory_bounds.brk = 0; }), IsRefusal("bounds of its heap"));
}

TEST(HostFingerprintTest, AcceptsOnlyASupersetWithTheSameRegisters) {
  const HostFingerprint older{0b011, 7, 832}, newer{0b111, 7, 832};
  EXPECT_EQ(find_host_mismatch(older, newer), std::nullopt);
  EXPECT_THAT(find_host_mismatch(newer, older).value_or(""), HasSubstr("lacks the instruction sets ssse3"));
  EXPECT_THAT(find_host_mismatch(older, {0b111, 0xe7, 2688}).value_or(""), HasSubstr("register layout"));
  const HostFingerprint with_tiles{0b011, 0x2'0007, 832};
  EXPECT_EQ(find_host_mismatch(older, with_tiles), std::nullopt);
  EXPECT_THAT(find_host_mismatch(with_tiles, older).value_or(""), HasSubstr("register layout"));
}

}  // namespace
}  // namespace libra
