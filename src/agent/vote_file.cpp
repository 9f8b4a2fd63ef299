#include "agent/vote_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>
#include <iterator>

#include "process/descriptors.h"

namespace libra {
namespace {

bool replace_file(const std::filesystem::path& path, const Bytes& content) {
  const std::string temporary_path = path.string() + ".new";
  const FileDescriptor file(::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  return file && write_blocking(file.get(), {reinterpret_cast<const char*>(content.data()), content.size()}) &&
         ::fsync(file.get()) == 0 && ::rename(temporary_path.c_str(), path.c_str()) == 0;
}

void write_durably(const std::filesystem::path& path, const Bytes& content) {
  create_private_directories(path.parent_path());
  if (!replace_file(path, content)) ::unlink(path.c_str());
  ::fsync(FileDescriptor(::open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC)).get());
}

}  // namespace

void create_private_directories(const std::filesystem::path& directory) {
  if (::mkdir(directory.c_str(), 0700) < 0) {
    if (errno != ENOENT || !directory.has_parent_path()) return;
    create_private_directories(directory.parent_path());
    ::mkdir(directory.c_str(), 0700);
  }
  ::fsync(FileDescriptor(::open((directory / "..").c_str(), O_RDONLY | O_CLOEXEC)).get());
}

Bytes VoteFile::read_record() const {
  std::ifstream file(path_, std::ios::binary);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  const ByteView bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

void VoteFile::write_record(Bytes record, std::function<void()> on_done) {
  writer_ = std::jthread([this, record = std::move(record), on_done = std::move(on_done)] {
    write_durably(path_, record);
    loop_.post(on_done);
  });
}

}  // namespace libra
