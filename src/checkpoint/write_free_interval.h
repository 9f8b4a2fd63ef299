// Reads a buffer that has no lock while other threads may use it. A flush is a write call followed by a reset of the
// buffer; between the two, the bytes are in both places. The steps are:
//  1. Start to watch for writes.
//  2. Wait until each other thread has advanced. A thread whose write preceded step 1 has now reset its buffer.
//  3. Read the buffers, and the offsets of their files.
//  4. Wait in the same way. A write that was in progress in step 3 has now been noticed.
//  5. If there was no write since step 1, no flush overlapped step 3.
// A thread has advanced once it is blocked in a system call other than a write to these files, has completed two more
// read or write calls, or has run for 20 ms in user mode. A flush does none of these between its last write and its
// reset.
#pragma once

#include <functional>
#include <set>

namespace libra {

// Repeats the steps a few times. Returns whether no flush to `descriptors` overlapped the last call of `read_buffers`.
bool run_in_write_free_interval(const std::set<int>& descriptors, const std::function<void()>& read_buffers);

}  // namespace libra
