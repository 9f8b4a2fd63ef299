// The header of the history file, in NetCDF's classic format with 64-bit data (CDF-5). All numbers are big-endian.
//
// A record consists of `time`, `step` and `tracer(field, z, y, x)`, each with 8-byte values, and follows the previous
// one without a gap.
#pragma once

#include <cstdint>
#include <string>

#include "options.h"

namespace coastal {

inline constexpr std::int64_t kRecordCountOffset = 4;
inline constexpr std::int64_t kTracerOffsetInRecord = 16;

// The size of the result depends on none of the arguments.
std::string create_netcdf_header(const Options& options, std::int64_t record_count);

}  // namespace coastal
