#pragma once

namespace libra {

// The agent pads the value with zeros, so that the audit library can overwrite it.
inline constexpr char kStaticStoragePrefix[] = "glibc.rtld.optional_static_tls=0x00";
inline constexpr int kStaticStorageDigitCount = 8;

}  // namespace libra
