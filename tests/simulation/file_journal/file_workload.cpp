// Usage: file_workload SEED BOUNDARY_COUNT HAS_HARD_LINKS, with the file journal preloaded. Makes random changes below
// the working directory, most of which may fail, and stops itself with SIGSTOP at each checkpoint boundary.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <random>
#include <string>

#include "file_journal/preload_interface.h"
#include "simulation/file_journal/system_call_filter.h"

namespace {

constexpr std::size_t kMappingSize = 8192;

class Workload {
 public:
  explicit Workload(unsigned seed) : random_(seed) { descriptors_.fill(-1); }

  void run_interval() {
    for (int count = draw(60); count > 0; --count) {
      if (draw(30) > 0) {
        run_operation();
      } else {
        run_in_child();
      }
    }
    std::fflush(nullptr);
  }

 private:
  int draw(int limit) { return static_cast<int>(random_() % limit); }
  // Some values exceed the journal's chunk.
  int draw_size() { return draw(4) == 0 ? draw(700'000) : draw(3000); }

  std::string draw_path() {
    const std::array<const char*, 6> directories = {"", "", "", "d/", "e/", "d/e/"};
    return std::string(directories.at(draw(6))) + "abcde"[draw(draw(3) == 0 ? 5 : 3)];
  }

  std::string draw_data() {
    std::string data(draw_size(), draw(8) == 0 ? '\0' : static_cast<char>('a' + draw(26)));
    for (std::size_t index = 0; index < data.size() && data[0] != '\0'; index += 97)
      data[index] = static_cast<char>(random_());
    return data;
  }

  // A child shares the offsets of the parent's descriptors, so it uses its own.
  void run_in_child() {
    std::fflush(nullptr);
    const unsigned seed = random_();
    if (const pid_t pid = ::fork(); pid != 0) return void(::waitpid(pid, nullptr, 0));
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    Workload child(seed);
    for (int count = 0; count < 12; ++count) child.run_operation();
    std::fflush(nullptr);
    ::_exit(0);
  }

  void run_operation() {
    const int kind = draw(20);
    if (kind < 9) return change_descriptor(descriptors_.at(draw(descriptors_.size())));
    if (kind < 13) return change_stream(streams_.at(draw(streams_.size())));
    kind < 19 ? change_name(draw_path(), draw_path()) : change_mapping();
  }

  void change_descriptor(int& descriptor) {
    std::string data = draw_data();
    const iovec parts[] = {{data.data(), data.size() / 2}, {data.data(), data.size() / 3}};
    switch (descriptor < 0 ? 0 : draw(11)) {
      case 0: {
        const std::array flags = {O_RDWR, O_WRONLY, O_WRONLY | O_TRUNC, O_RDWR | O_APPEND, O_RDWR | O_EXCL};
        ::close(descriptor);
        descriptor = ::open(draw_path().c_str(), flags.at(draw(flags.size())) | O_CREAT, 0644);
        return;
      }
      case 1:
        return void(::pwrite(descriptor, data.data(), data.size(), draw_size()) < 0);
      case 2:
        return void(::pwritev(descriptor, parts, 2, draw_size()) < 0);
      case 3:
        return void(::writev(descriptor, parts, 2) < 0);
      case 4:
        return void(::lseek(descriptor, draw_size(), SEEK_SET));
      case 5:
        return void(::ftruncate(descriptor, draw_size()) < 0);
      case 6:
        return void(::fallocate(descriptor, draw(2) * (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE), draw_size(), 5000));
      case 7:
        return void(::dup2(descriptors_.at(draw(descriptors_.size())), descriptor));
      case 8:
        return void(::fcntl(descriptor, F_SETFL, draw(2) * O_APPEND));
      default:
        return void(::write(descriptor, data.data(), data.size()) < 0);
    }
  }

  void change_stream(FILE*& stream) {
    const int kind = stream == nullptr ? 0 : draw(5);
    if (kind == 0) {
      if (stream != nullptr) std::fclose(stream);
      stream = std::fopen(draw_path().c_str(), std::array{"w", "a", "r+", "w+"}.at(draw(4)));
    } else if (kind == 1) {
      std::fseek(stream, draw_size(), SEEK_SET);
    } else {
      const std::string data = draw_data();
      std::fwrite(data.data(), 1, data.size(), stream);
    }
  }

  void change_name(const std::string& path, const std::string& other_path) {
    switch (draw(9)) {
      case 0:
        return void(std::remove(path.c_str()));
      case 1:
        return void(::linkat(AT_FDCWD, path.c_str(), AT_FDCWD, other_path.c_str(), 0) < 0);
      case 2:
        return void(::symlink(other_path.c_str(), path.c_str()) < 0);
      case 3:
        return void(::truncate(path.c_str(), draw_size()) < 0);
      case 4:
        return void(::renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, other_path.c_str(), RENAME_EXCHANGE));
      case 5:
        return void(::mkdir(std::array{"d", "e", "d/e"}.at(draw(3)), 0755));
      case 6:
        return void(std::rename(draw(2) == 0 ? "d" : "e", std::array{"d", "e", "d/e", "a"}.at(draw(4))));
      default:
        return void(std::rename(path.c_str(), other_path.c_str()));
    }
  }

  void change_mapping() {
    if (mapping_ == MAP_FAILED) {
      const int descriptor = ::open("mapped", O_RDWR | O_CREAT, 0644);
      if (::ftruncate(descriptor, kMappingSize) == 0)
        mapping_ = ::mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
      ::close(descriptor);
    }
    if (mapping_ != MAP_FAILED) static_cast<char*>(mapping_)[draw(kMappingSize)] = static_cast<char>(random_());
  }

  std::mt19937 random_;
  std::array<int, 4> descriptors_{};
  std::array<FILE*, 2> streams_{};
  void* mapping_ = MAP_FAILED;
};

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  libra::disable_syncs();
  if (std::atoi(arguments[3]) == 0) libra::disable_system_call(SYS_linkat, EPERM);
  Workload workload(std::atoi(arguments[1]));
  for (int boundary = 1; boundary <= std::atoi(arguments[2]); ++boundary) {
    workload.run_interval();
    libra_file_journal_1.pass_boundary();
    libra_file_journal_1.state->common_boundary = boundary - boundary % 2;
    std::raise(SIGSTOP);
  }
  workload.run_interval();
  ::_exit(0);
}
