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

Extent ImageFile::locate_wrapper_image() const {
  check_extent(header_.wrapper_image);
  if (header_.wrapper_image.offset == 0) throw_malformed_image("wrapper offset");
  return {extent_.offset + header_.wrapper_image.offset, header_.wrapper_image.byte_count};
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
