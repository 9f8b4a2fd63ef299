#include "image/restore/image_file.h"

#include "base/error.h"

namespace libra::image {

ImageFile::ImageFile(FileDescriptor& file, Extent extent)
    : file_(file), extent_(extent), scatter_list_(ScatterList::read_from_file(file)) {
  read_bytes(0, std::as_writable_bytes(std::span(&header_, 1)));
  if (header_.magic != kImageMagic) throw_malformed_image("header");
  if (header_.version != kImageVersion) {
    throw_error(ErrorClass::kOther, "the image has format {}, and this version of Libra reads format {}",
                header_.version, kImageVersion);
  }
  text_ = read_table<char>(header_.text);
  text_.push_back('\0');
}

const char* ImageFile::get_text(TextOffset offset) const {
  if (offset >= text_.size()) throw_malformed_image("text offset");
  return &text_[offset];
}

std::string_view ImageFile::get_text(Extent extent) const {
  if (extent.offset > text_.size() || extent.byte_count > text_.size() - extent.offset)
    throw_malformed_image("text size");
  return {text_.data() + extent.offset, extent.byte_count};
}

ProcessTree ImageFile::read_tree() const {
  ProcessTree tree{.member_count = 1};
  if (header_.wrapper_image.byte_count > 0)
    read_bytes(header_.wrapper_image.offset, std::as_writable_bytes(std::span(&tree, 1)));
  if (tree.member_count > kMaxTreeSize || tree.rank_index >= tree.member_count) throw_malformed_image("process tree");
  for (TreeMember& member : tree.get_members()) {
    check_extent(member.image);
    member.image.offset += extent_.offset;
  }
  tree.members[tree.rank_index].image = extent_;
  return tree;
}

void ImageFile::read_bytes(std::uint64_t offset, MutableByteView bytes) const {
  check_extent({offset, bytes.size()});
  if (scatter_list_) return scatter_list_->read_bytes(extent_.offset + offset, bytes);
  read_image_bytes(file_, extent_.offset + offset, bytes);
}

void ImageFile::check_extent(Extent extent) const {
  if (extent.offset > extent_.byte_count || extent.byte_count > extent_.byte_count - extent.offset) {
    throw_malformed_image("size");
  }
}

void throw_malformed_image(const char* part) { throw_error(ErrorClass::kOther, "the image has an invalid {}", part); }

}  // namespace libra::image
