// What a host must offer to the images of another.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/codec.h"

namespace libra {

struct HostFingerprint {
  // x87, SSE, AVX, MPX, AVX-512, the protection keys and APX. The dynamic loader has sized its save area for them, and
  // the kernel silently drops the vector registers of a signal frame that is larger than its own.
  static constexpr std::uint64_t kRegisterComponentMask = 0x8'02ff;

  bool can_restore_images_of(const HostFingerprint& source) const {
    const std::uint64_t compared_bits = kRegisterComponentMask | source.register_components;
    return (source.instruction_sets & ~instruction_sets) == 0 &&
           source.register_components == (register_components & compared_bits) &&
           source.register_area_size == register_area_size;
  }

  std::uint64_t instruction_sets = 0;     // one bit for each extension that a program may have selected
  std::uint64_t register_components = 0;  // the XCR0 bits that every program can use
  std::uint64_t register_area_size = 0;   // of these components in a signal frame

  bool operator==(const HostFingerprint&) const = default;
  LIBRA_FIELDS(instruction_sets, register_components, register_area_size)
};

HostFingerprint read_host_fingerprint();

// Returns why an image from `source` cannot run on `target`, such as "the processor lacks avx512f".
std::optional<std::string> find_host_mismatch(const HostFingerprint& source, const HostFingerprint& target);

// Returns why this build or this host can neither save nor restore images.
std::optional<std::string> find_image_obstacle();

}  // namespace libra
