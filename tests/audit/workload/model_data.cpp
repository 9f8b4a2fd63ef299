#include "model_data.h"

#include <bit>
#include <limits>

namespace audit {
namespace {

enum Purpose { segment_kind, segment_size, wave_amplitude, wave_period, fill_value, run_length };

constexpr std::size_t max_segment_byte_count = 600'000;

double draw_special_value(std::uint64_t number) {
  using Limits = std::numeric_limits<double>;
  const auto nan_with_payload = std::bit_cast<double>(number | 0x7ff8'0000'0000'0000U);
  const std::array values{0.0, -0.0, 9.969209968386869e36, -9999.0, Limits::infinity(), Limits::denorm_min()};
  return number % 8 < values.size() ? values[number % 8] : nan_with_payload;
}

// A periodic parabola. It crosses zero for every second key, so that the signs and exponents change.
std::vector<double> create_wave(std::uint64_t key, std::size_t byte_count) {
  const double amplitude = static_cast<double>(1 + hash_values(key, wave_amplitude) % 1000) / 77;
  const std::size_t period = 50 + hash_values(key, wave_period) % 20'000;
  std::vector<double> values(byte_count / sizeof(double) + 1);
  for (std::size_t index = 0; index < values.size(); ++index) {
    const double phase = static_cast<double>(index % period) / static_cast<double>(period);
    values[index] = (key % 2 == 0 ? 283.15 : 0) + amplitude * (phase * (1 - phase) - 0.1);
  }
  return values;
}

// Replaces every second run of 1 to `max_run_length` values with a special value.
std::vector<double> mask_runs(std::vector<double> values, std::uint64_t key, std::size_t max_run_length) {
  bool is_masked = false;
  for (std::size_t index = 0; index < values.size(); is_masked = !is_masked) {
    const std::size_t end = std::min(values.size(), index + 1 + hash_values(key, run_length, index) % max_run_length);
    const double value = draw_special_value(hash_values(key, fill_value, max_run_length < 8 ? index : 0));
    for (; index < end; ++index) values[index] = is_masked ? value : values[index];
  }
  return values;
}

template <typename Element>
Bytes copy_bytes(const std::vector<Element>& elements, std::size_t byte_count) {
  Bytes bytes(byte_count);
  std::memcpy(bytes.data(), elements.data(), byte_count);
  return bytes;
}

Bytes create_segment(std::uint64_t key, std::size_t byte_count) {
  switch (hash_values(key, segment_kind) % 10) {
    case 0:
      return create_payload(key, byte_count);
    case 1:
      return copy_bytes(std::vector(byte_count / sizeof(double) + 1, draw_special_value(key)), byte_count);
    case 2: {
      const std::vector<double> values = create_wave(key, 2 * byte_count);
      return copy_bytes(std::vector<float>(values.begin(), values.end()), byte_count);
    }
    case 3:
      return copy_bytes(mask_runs(create_wave(key, byte_count), key, 3), byte_count);
    case 4:
    case 5:
    case 6:
      return copy_bytes(mask_runs(create_wave(key, byte_count), key, 700), byte_count);
    default:
      return copy_bytes(create_wave(key, byte_count), byte_count);
  }
}

}  // namespace

Bytes create_model_data(std::uint64_t key, std::size_t byte_count) {
  Bytes data;
  while (data.size() < byte_count) {
    const std::uint64_t segment_key = hash_values(key, data.size());
    const std::uint64_t number = hash_values(segment_key, segment_size);
    const std::size_t size = 1 + (number >> 8) % (number % 4 == 0 ? 100 : max_segment_byte_count);
    const Bytes segment = create_segment(segment_key, std::min(size, byte_count - data.size()));
    data.insert(data.end(), segment.begin(), segment.end());
  }
  return data;
}

}  // namespace audit
