#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "image/image_protocol.h"
#include "image/renewal.h"
#include "unit/image/subject/scenario.h"

namespace {

std::string read_text(int file) {
  std::array<char, 64> text{};
  REQUIRE(::pread(file, text.data(), text.size() - 1, 0) >= 0);
  return text.data();
}

void write_text(int file, std::string_view text) {
  REQUIRE(::write(file, text.data(), text.size()) == std::ssize(text));
}

// The first save is refused, and the second succeeds.
void hold_descriptors(std::initializer_list<int> descriptors) {
  wait_for_test();
  for (const int descriptor : descriptors) REQUIRE(::close(descriptor) == 0);
  wait_for_test();
}

}  // namespace

SCENARIO(open_files) {
  ::mkdir("directory", 0700);
  REQUIRE(::chdir("directory") == 0);
  ::umask(027);
  const int file = ::open("output", O_RDWR | O_CREAT | O_EXCL | O_TRUNC | O_CLOEXEC, 0600);
  const int duplicate = ::fcntl(file, F_DUPFD, 200);
  const int appender = ::open("output", O_WRONLY | O_APPEND);
  const int second_reader = ::open("output", O_RDWR);
  const int null_device = ::open("/dev/null", O_WRONLY);
  const int directory = ::open(".", O_RDONLY | O_DIRECTORY);
  write_text(file, "abcdef");
  ::lseek(file, 2, SEEK_SET);
  wait_for_test();
  write_text(file, "X");
  write_text(duplicate, "Y");
  write_text(appender, "Z");
  write_text(null_device, "nothing");
  REQUIRE(read_text(file) == "abXYefZ" && ::lseek(second_reader, 0, SEEK_CUR) == 0);
  REQUIRE(::fcntl(file, F_GETFD) == FD_CLOEXEC && ::fcntl(duplicate, F_GETFD) == 0);
  REQUIRE(::faccessat(directory, "output", R_OK, 0) == 0);
  REQUIRE(std::filesystem::current_path().filename() == "directory" && ::umask(0) == 027);
}

SCENARIO(scratch_file) {
  const int writer = ::open("scratch", O_WRONLY | O_CREAT, 0600);
  const int reader = ::open("scratch", O_RDONLY);
  ::unlink("scratch");
  write_text(writer, "before ");
  wait_for_test();
  write_text(writer, "after");
  REQUIRE(read_text(reader) == "before after" && ::access("scratch", F_OK) != 0);
}

SCENARIO(write_protected_file) {
  const int file = ::open("output", O_RDWR | O_CREAT, S_IRUSR);
  wait_for_test();
  write_text(file, "text");
  struct stat status {};
  REQUIRE(::stat("output", &status) == 0 && status.st_size == 4 && (status.st_mode & ALLPERMS) == S_IRUSR);
}

SCENARIO(file_locks) {
  REQUIRE(::flock(::open("whole", O_RDWR | O_CREAT, 0600), LOCK_EX) == 0);
  struct flock range {
    .l_type = F_WRLCK, .l_start = 10, .l_len = 5
  };
  REQUIRE(::fcntl(::open("range", O_RDWR | O_CREAT, 0600), F_SETLK, &range) == 0);
  wait_for_test();
  REQUIRE(::flock(::open("whole", O_RDWR), LOCK_SH | LOCK_NB) != 0);
  range = {.l_type = F_RDLCK};
  REQUIRE(::fcntl(::open("range", O_RDWR), F_OFD_GETLK, &range) == 0);
  REQUIRE(range.l_type == F_WRLCK && range.l_start == 10 && range.l_len == 5);
}

SCENARIO(epoll_and_event_counter) {
  const int epoll = ::epoll_create1(0);
  const int counter = ::eventfd(26, EFD_NONBLOCK);
  epoll_event event{EPOLLIN, {.u64 = 0x1234'5678'9abc}};
  ::epoll_ctl(epoll, EPOLL_CTL_ADD, counter, &event);
  const int duplicate = ::dup(epoll);
  wait_for_test();
  event = {};
  REQUIRE(::epoll_wait(duplicate, &event, 1, 0) == 1 && event.data.u64 == 0x1234'5678'9abc);
  eventfd_t count = 0;
  REQUIRE(::eventfd_read(counter, &count) == 0 && count == 26 && ::eventfd_read(counter, &count) != 0);
}

SCENARIO(all_descriptors_used) {
  const rlimit limit{64, 64};
  ::setrlimit(RLIMIT_NOFILE, &limit);
  std::vector<int> files;
  for (int file = 0; (file = ::open("output", O_RDWR | O_CREAT, 0600)) >= 0;) files.push_back(file);
  wait_for_test();
  REQUIRE(::dup(0) < 0 && errno == EMFILE);
  for (const int file : files) REQUIRE(::close(file) == 0);
}

SCENARIO(lowered_descriptor_limit) {
  const int file = ::open("output", O_RDWR | O_CREAT, 0600);
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = 3;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  const libra::Renewal renewal("a descriptor above the limit",
                               [] { return libra::FileDescriptor(::dup(0)).get() >= 0; });
  wait_for_test();
  REQUIRE(::dup(0) < 0 && errno == EMFILE);
  write_text(file, "text");
}

SCENARIO(library_socket) {
  std::array<int, 2> ends{};
  ::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  for (const int end : ends) libra::mark_library_socket(end);
  const pid_t first_id = ::gettid();
  pid_t renewed_id = first_id;
  const libra::Renewal renewal("the thread id",
                               [&] { return (renewed_id = libra::find_restored_thread_id(renewed_id)) != 0; });
  wait_for_test();
  char byte = 0;
  REQUIRE(::read(ends[0], &byte, 1) == 0);
  REQUIRE(renewed_id == ::gettid() && renewed_id != first_id);
}

SCENARIO(socket) { hold_descriptors({::socket(AF_UNIX, SOCK_STREAM, 0)}); }

// With a timeout, the kernel does not restart the call.
SCENARIO(socket_reader) {
  std::array<int, 2> ends{};
  ::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data());
  const timeval timeout{1000};
  ::setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  const std::jthread reader([&] {
    char byte = 0;
    REQUIRE(::recv(ends[0], &byte, 1, 0) == 1);
  });
  wait_for_test();
  write_text(ends[1], "x");
}

SCENARIO(pipe) {
  REQUIRE(::mkfifo("fifo", S_IRUSR | S_IWUSR) == 0);
  hold_descriptors({::open("fifo", O_RDONLY | O_NONBLOCK)});
}

// The other end is on its way through a socket, so no process has it.
SCENARIO(pipe_to_outside) {
  std::array<int, 2> ends{};
  REQUIRE(::pipe(ends.data()) == 0);
  auto [sender, receiver] = libra::ImageSocket::create_pair();
  for (const auto* socket : {&sender, &receiver}) libra::mark_library_socket(socket->get_descriptor());
  REQUIRE(sender.send_message({}, ends[0]) && ::close(ends[0]) == 0);
  hold_descriptors({ends[1]});
}

SCENARIO(own_pipes) {
  constexpr int kCapacity = 1 << 17;
  std::array<int, 2> ends{}, closed_ends{};
  REQUIRE(::pipe2(ends.data(), O_NONBLOCK) == 0 && ::pipe(closed_ends.data()) == 0);
  REQUIRE(::fcntl(ends[1], F_SETPIPE_SZ, kCapacity) == kCapacity);
  std::string contents(kCapacity, '\0');
  for (std::size_t index = 0; index < contents.size(); ++index) contents[index] = static_cast<char>(index % 251);
  REQUIRE(::write(ends[1], contents.data(), contents.size()) == kCapacity);
  REQUIRE(::write(closed_ends[1], "last", 4) == 4 && ::close(closed_ends[1]) == 0);
  const int duplicate = ::dup(ends[0]);
  wait_for_test();
  std::string bytes(2 * contents.size(), '\0');
  REQUIRE(::read(duplicate, bytes.data(), bytes.size()) == kCapacity && bytes.starts_with(contents));
  REQUIRE(::read(ends[0], bytes.data(), 1) < 0 && errno == EAGAIN);
  REQUIRE(::write(ends[1], "x", 1) == 1 && ::read(ends[0], bytes.data(), 2) == 1);
  REQUIRE(::read(closed_ends[0], bytes.data(), 9) == 4 && ::read(closed_ends[0], bytes.data(), 9) == 0);
  REQUIRE((::fcntl(closed_ends[0], F_GETFL) & O_NONBLOCK) == 0);
}

SCENARIO(device) { hold_descriptors({::posix_openpt(O_RDWR | O_NOCTTY)}); }

SCENARIO(kernel_object) { hold_descriptors({::inotify_init()}); }

SCENARIO(child) {
  const pid_t child = ::fork();
  if (child == 0) {
    ::alarm(60);
    ::pause();
  }
  wait_for_test();
  ::kill(child, SIGKILL);
  REQUIRE(::waitpid(child, nullptr, 0) == child);
  wait_for_test();
}
