#include "image.h"

#include <png.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <filesystem>

#include "coast.h"
#include "log.h"

namespace coastal {
namespace {

// The aspect ratio is the domain's. Each pixel shows the cell under its centre.
constexpr int kImageWidth = 1024;
constexpr int kImageHeight = 512;

// Pixels are palette indices. Index 0 marks a pixel of another block, so that the maximum over ranks is the image.
using Pixels = std::vector<std::uint8_t>;
constexpr int kLandIndex = 1;
constexpr int kFirstWaterIndex = 2;
constexpr int kWaterColourCount = 254;

using Colour = std::array<std::uint8_t, 3>;
constexpr Colour kLandColour = {112, 116, 104};
constexpr std::array<Colour, 5> kWaterColours = {
    {{8, 29, 88}, {29, 105, 170}, {65, 182, 196}, {199, 233, 180}, {255, 232, 120}}};

std::vector<Colour> create_palette() {
  std::vector<Colour> palette(kFirstWaterIndex, kLandColour);
  for (int index = 0; index < kWaterColourCount; ++index) {
    const int position = index * static_cast<int>(kWaterColours.size() - 1);
    const Colour& lower = kWaterColours[position / kWaterColourCount];
    const Colour& upper = kWaterColours[position / kWaterColourCount + 1];
    std::transform(lower.begin(), lower.end(), upper.begin(), palette.emplace_back().begin(), [&](int low, int high) {
      return low + (high - low) * (position % kWaterColourCount) / kWaterColourCount;
    });
  }
  return palette;
}

std::uint8_t get_water_index(double concentration) {
  const double fraction = (concentration - kMinConcentration) / (kMaxConcentration - kMinConcentration);
  return kFirstWaterIndex + static_cast<int>(std::clamp(fraction, 0.0, 1.0) * (kWaterColourCount - 1));
}

Pixels render_block(const Tracers& tracers) {
  const auto& [grid, offset, size] = tracers.block;
  Pixels pixels(std::size_t{kImageWidth} * kImageHeight);
  if (offset[kZ] + size[kZ] != grid[kZ]) return pixels;
  for (int row = 0; row < kImageHeight; ++row) {
    const int y = static_cast<int>((kImageHeight - row - 0.5) * grid[kY] / kImageHeight);
    if (y < offset[kY] || y >= offset[kY] + size[kY]) continue;
    const double* values = tracers.get_row(0, y - offset[kY], size[kZ] - 1);
    for (int column = 0; column < kImageWidth; ++column) {
      const int x = static_cast<int>((column + 0.5) * grid[kX] / kImageWidth);
      if (x < offset[kX] || x >= offset[kX] + size[kX]) continue;
      pixels[row * kImageWidth + column] = is_land(grid, x, y) ? kLandIndex : get_water_index(values[x - offset[kX]]);
    }
  }
  return pixels;
}

bool report_failure(const std::string& path, const char* cause) {
  COASTAL_LOG("cannot write --image '%s': %s", path.c_str(), cause);
  return false;
}

bool write_png(const std::string& path, const Pixels& pixels) {
  const std::vector<Colour> palette = create_palette();
  png_image image{};
  image.version = PNG_IMAGE_VERSION;
  image.width = kImageWidth;
  image.height = kImageHeight;
  image.format = PNG_FORMAT_RGB_COLORMAP;
  image.colormap_entries = palette.size();
  // png_image_write_to_file would remove `path` after an error, even if it is a link or a device.
  std::FILE* file = std::fopen(path.c_str(), "wb");
  if (file == nullptr) return report_failure(path, std::strerror(errno));
  const bool is_written = png_image_write_to_stdio(&image, file, 0, pixels.data(), 0, palette.data()) != 0;
  if (!is_written) report_failure(path, std::ferror(file) != 0 ? std::strerror(errno) : image.message);
  const bool is_closed = std::fclose(file) == 0;
  return is_written && (is_closed || report_failure(path, std::strerror(errno)));
}

bool probe_file(const std::string& path) {
  std::error_code error;
  const bool is_new = !std::filesystem::exists(std::filesystem::symlink_status(path, error));
  std::FILE* file = std::fopen(path.c_str(), "ab");
  if (file == nullptr) return report_failure(path, std::strerror(errno));
  std::fclose(file);
  if (is_new) std::filesystem::remove(path, error);
  return true;
}

}  // namespace

bool check_image_path(const std::string& path) {
  int is_writable = is_root() && probe_file(path) ? 1 : 0;
  MPI_Bcast(&is_writable, 1, MPI_INT, 0, MPI_COMM_WORLD);
  return is_writable != 0;
}

bool write_image(const std::string& path, const Tracers& tracers) {
  Pixels pixels = render_block(tracers);
  MPI_Reduce(is_root() ? MPI_IN_PLACE : pixels.data(), is_root() ? pixels.data() : nullptr,
             static_cast<int>(pixels.size()), MPI_UINT8_T, MPI_MAX, 0, MPI_COMM_WORLD);
  return !is_root() || write_png(path, pixels);
}

}  // namespace coastal
