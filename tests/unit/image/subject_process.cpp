#include "unit/image/subject_process.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include "base/memory_mapping.h"
#include "image/inherited_files.h"
#include "process/spawn.h"

namespace libra {
namespace {

constexpr Duration kExitTimeout = std::chrono::seconds(60);

std::string get_subject_path() {
  return std::filesystem::path(get_own_executable_path()).replace_filename("image_subject");
}

}  // namespace

SubjectProcess::SubjectProcess(const std::string& scenario, const std::vector<std::string>& prefix)
    : image_(create_memory_file("image", 0)) {
  std::string pattern = testing::TempDir() + "libra-image-XXXXXX";
  directory_ = ::mkdtemp(pattern.data());
  start_process(prefix, "image_subject", scenario);
  EXPECT_EQ(receive_answer().kind, ImageMessageKind::kReady);
  wait_for_scenario();
}

SubjectProcess::~SubjectProcess() {
  kill_process();
  std::filesystem::remove_all(directory_);
}

ImageMessage SubjectProcess::freeze_and_thaw() {
  ++round_;
  send_request(ImageMessageKind::kFreeze);
  send_request(ImageMessageKind::kThaw);
  return receive_answer();
}

ImageMessage SubjectProcess::save_image() {
  ++round_;
  send_request(ImageMessageKind::kFreeze);
  send_request(ImageMessageKind::kCapture, image_.get());
  send_request(ImageMessageKind::kThaw);
  const ImageMessage frozen = receive_answer();
  if (frozen.kind != ImageMessageKind::kFrozen) return frozen;
  const ImageMessage captured = receive_answer();
  EXPECT_LE(captured.byte_count, frozen.byte_count);
  image_size_ = captured.byte_count;
  return captured;
}

ImageMessage SubjectProcess::restore_image(const std::vector<std::string>& prefix) {
  kill_process();
  start_process(prefix, kRestorerProcessName, "");
  ++round_;
  send_request(ImageMessageKind::kRestore, image_.get());
  send_request(ImageMessageKind::kThaw);
  return receive_answer();
}

void SubjectProcess::release_scenario() const { EXPECT_EQ(::write(input_.get(), "r", 1), 1); }

void SubjectProcess::wait_for_scenario() const {
  char byte = 0;
  EXPECT_EQ(::read(output_.get(), &byte, 1), 1);
}

bool SubjectProcess::has_exited() const { return socket_->is_closed(); }

int SubjectProcess::finish() {
  static_cast<void>(!::write(input_.get(), "r", 1));
  if (!wait_until_readable(socket_->get_descriptor(), Clock::now() + kExitTimeout)) ::kill(pid_, SIGKILL);
  int status = -1;
  ::waitpid(std::exchange(pid_, 0), &status, 0);
  return status;
}

void SubjectProcess::start_process(std::vector<std::string> prefix, const std::string& name,
                                   const std::string& argument) {
  const std::string executable_path = prefix.empty() ? get_subject_path() : find_executable(prefix[0]);
  std::vector<std::string> arguments = std::move(prefix);
  if (!arguments.empty())
    arguments.insert(arguments.end(), {"/bin/bash", "-c", R"(exec -a "$1" "$0" "$2")", get_subject_path()});
  arguments.insert(arguments.end(), {name, argument});
  std::signal(SIGPIPE, SIG_IGN);
  Pipe input = create_pipe(), output = create_pipe();
  auto [own_end, child_end] = ImageSocket::create_pair();
  const std::array files{describe_inherited_file("stdin", input.read_end.get()),
                         describe_inherited_file("stdout", output.write_end.get()),
                         describe_inherited_file("stderr", STDERR_FILENO),
                         describe_inherited_file(kImageSocketName, child_end.get_descriptor())};
  // The test's runner may have left descriptors open.
  for (const int descriptor : list_inheritable_descriptors()) {
    if (descriptor > STDERR_FILENO) ::fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
  pid_ = spawn_process({.executable_path = executable_path,
                        .arguments = std::move(arguments),
                        .environment = {format_text("{}={}", kInheritedFilesVariable, format_inherited_files(files))},
                        .standard_descriptors = {input.read_end.get(), output.write_end.get(), STDERR_FILENO},
                        .inherited_descriptors = {child_end.get_descriptor()},
                        .working_directory = directory_});
  socket_ = std::move(own_end);
  input_ = std::move(input.write_end);
  output_ = std::move(output.read_end);
}

void SubjectProcess::kill_process() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  int status = 0;
  ::waitpid(std::exchange(pid_, 0), &status, 0);
  EXPECT_TRUE(!is_running_ || status == SIGKILL) << "wait status " << status;
}

void SubjectProcess::send_request(ImageMessageKind kind, int file) const {
  socket_->send_message({.kind = kind, .round = round_, .file_offset = kImageOffset, .byte_count = image_size_}, file);
}

ImageMessage SubjectProcess::receive_answer() {
  const std::optional<ImageSocket::Delivery> answer = socket_->wait_for_message();
  const ImageMessage message =
      answer ? answer->message : ImageMessage{.kind = ImageMessageKind::kRefused, .round = round_, .text = {"exited"}};
  EXPECT_EQ(message.round, round_);
  is_running_ = message.kind != ImageMessageKind::kRefused;
  return message;
}

}  // namespace libra
