#include "image/restore/shared_files.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/error.h"
#include "image/capture/proc_files.h"
#include "image/restore/descriptor_restoration.h"

namespace libra::image {
namespace {

std::string format_pipe_name(const DescriptorRecord& record, int access_mode) {
  return format_text("pipe-{}-{}", record.value, access_mode);
}

class SharedFileCreator {
 public:
  SharedFileCreator(FileDescriptor& file, const ProcessTree& tree, std::vector<InheritedFile>& files)
      : file_(file), tree_(tree), files_(files) {}

  void create_files() {
    for (const TreeMember& member : tree_.get_members()) {
      if (member.has_exited) continue;
      const ImageFile image(file_, member.image);
      for (const DescriptorRecord& record : image.read_table<DescriptorRecord>(image.get_header().descriptors)) {
        if (record.kind == DescriptorKind::kPipe) create_pipe(image, record);
        if (record.kind == DescriptorKind::kInherited) create_named_file(image.get_text(record.path), record);
      }
    }
  }

 private:
  int find_file(const std::string& name) const {
    const auto file = std::ranges::find(files_, name, &InheritedFile::name);
    return file == files_.end() ? -1 : file->descriptor;
  }

  // Each reader has recorded the contents.
  void create_pipe(const ImageFile& image, const DescriptorRecord& record) {
    const std::string write_name = format_pipe_name(record, O_WRONLY);
    if (find_file(write_name) < 0) {
      std::array<int, 2> ends{};
      check_system_call(::pipe2(ends.data(), O_NONBLOCK), "create a pipe");
      ::fcntl(ends[1], F_SETPIPE_SZ, static_cast<int>(record.position));
      files_.insert(files_.end(), {{format_pipe_name(record, O_RDONLY), ends[0]}, {write_name, ends[1]}});
    }
    if (record.contents.byte_count == 0 || std::ranges::count(filled_pipes_, record.value) != 0) return;
    filled_pipes_.push_back(record.value);
    const std::string_view contents = image.get_text(record.contents);
    if (::write(find_file(write_name), contents.data(), contents.size()) != std::ssize(contents))
      throw_error(ErrorClass::kOther, "a new pipe cannot hold the {} bytes that one had in the image", contents.size());
  }

  void create_named_file(const std::string& name, const DescriptorRecord& record) {
    if (name.starts_with(kMemberFilePrefix)) {
      const std::string_view numbers = std::string_view(name).substr(kMemberFilePrefix.size());
      create_member_file(parse_leading_number(numbers),
                         static_cast<int>(find_labeled_number(numbers, "-").value_or(0)));
    } else if (name.starts_with(kScratchFilePrefix) && find_file(name) < 0) {
      files_.push_back({name, check_system_call(::memfd_create(kScratchFileName, 0), "memfd_create")});
      check_system_call(::ftruncate(files_.back().descriptor, record.value), "create the memory for a checkpoint");
    }
  }

  int create_member_file(std::size_t member_index, int descriptor) {
    if (member_index >= tree_.member_count) throw_malformed_image("process index");
    const ImageFile image(file_, tree_.members[member_index].image);
    const auto records = image.read_table<DescriptorRecord>(image.get_header().descriptors);
    const auto record = std::ranges::find(records, descriptor, &DescriptorRecord::descriptor);
    if (record == records.end()) throw_malformed_image("shared descriptor");
    const std::string name = get_shared_name(image, member_index, *record);
    if (const int existing_descriptor = find_file(name); existing_descriptor >= 0) return existing_descriptor;
    const bool has_original = record->kind == DescriptorKind::kDeletedFile && record->value >= 0;
    const int original = has_original ? create_member_file(member_index, static_cast<int>(record->value)) : -1;
    return files_.emplace_back(InheritedFile{name, open_recorded_file(image, *record, original).release()}).descriptor;
  }

  FileDescriptor& file_;
  const ProcessTree& tree_;
  std::vector<InheritedFile>& files_;
  std::vector<std::int64_t> filled_pipes_;
};

}  // namespace

void create_shared_files(FileDescriptor& file, const ProcessTree& tree, std::vector<InheritedFile>& files) {
  SharedFileCreator(file, tree, files).create_files();
}

std::string get_shared_name(const ImageFile& image, std::size_t member_index, const DescriptorRecord& record) {
  if (record.kind == DescriptorKind::kInherited) return image.get_text(record.path);
  if (record.kind == DescriptorKind::kPipe) return format_pipe_name(record, record.flags & O_ACCMODE);
  return format_text("{}{}-{}", kMemberFilePrefix, member_index, record.descriptor);
}

}  // namespace libra::image
