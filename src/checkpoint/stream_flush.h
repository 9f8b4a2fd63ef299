// Flushes after which the program can continue even if they have failed, as on a full disk.
#pragma once

#include <cstdio>
#include <functional>

#include "checkpoint/cpp_streams.h"

namespace libra {

// No stream is opened or closed meanwhile.
void visit_c_streams(const std::function<void(FILE*)>& visit);

// Both return false with errno after an error. The stream's next flush then writes the missing bytes, each once,
// unless it is a wide C stream.
bool flush_c_stream(FILE* stream);
bool flush_cpp_buffer(const CppStreams& streams, const CppBuffer& buffer);

}  // namespace libra
