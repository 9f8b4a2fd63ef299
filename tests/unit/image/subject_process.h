// Runs a scenario of image_subject, and acts as its agent.
#pragma once

#include <filesystem>
#include <optional>

#include "image/image_protocol.h"
#include "process/descriptors.h"

namespace libra {

class SubjectProcess {
 public:
  static constexpr std::uint64_t kImageOffset = 8192;  // in its file

  // Returns once the scenario waits for the test. `prefix` is a command that executes its arguments.
  explicit SubjectProcess(const std::string& scenario, const std::vector<std::string>& prefix = {});
  ~SubjectProcess();

  const std::filesystem::path& get_directory() const { return directory_; }
  int get_image_descriptor() const { return image_.get(); }

  // Each returns the last answer.
  ImageMessage freeze_and_thaw();
  ImageMessage save_image();
  // Kills the process first.
  ImageMessage restore_image(const std::vector<std::string>& prefix = {});

  // Lets the scenario run to its next wait_for_test, or to its end.
  void release_scenario() const;
  void wait_for_scenario() const;
  bool has_exited() const;
  // Releases the scenario, and returns its wait status.
  int finish();

 private:
  void start_process(std::vector<std::string> prefix, const std::string& name, const std::string& argument);
  void kill_process();
  void send_request(ImageMessageKind kind, int file = -1) const;
  ImageMessage receive_answer();

  std::filesystem::path directory_;
  FileDescriptor image_;
  std::uint64_t image_size_ = 0;
  std::uint64_t round_ = 0;
  pid_t pid_ = 0;
  bool is_running_ = false;  // whether only the test may end the process
  std::optional<ImageSocket> socket_;
  FileDescriptor input_;
  FileDescriptor output_;
};

}  // namespace libra
