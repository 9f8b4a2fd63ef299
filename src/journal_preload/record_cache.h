// The keys of the records that this process has synced. It may forget any: a repeated record is harmless, because the
// first one counts. It needs no lock, and no clearing, since a key includes the interval.
#pragma once

#include <cstdint>

namespace libra::file_journal {

std::uint64_t mix_key(std::uint64_t key, std::uint64_t value);
bool is_recorded(std::uint64_t key);
void mark_recorded(std::uint64_t key);

}  // namespace libra::file_journal
