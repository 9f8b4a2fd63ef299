// The file journal of a rank that a foreign launcher has started. Such a rank exists before its agent, so it preloads
// the journal itself, and records its changes from MPI_Init on.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace libra::file_journal {

// Call it from a constructor of the MPI library. Executes the program again with the journal preloaded. Returns if it
// is loaded already, or if code of the program has run, as when the library is loaded by dlopen.
void execute_with_journal(const std::string& library_directory, char** arguments);

// A regular file that is open for writing without O_APPEND, so its writer may have cached its size and contents.
struct EarlyFile {
  int descriptor = 0;
  std::string path;
  std::int64_t byte_count = 0;
  std::int64_t modification_time_ns = 0;

  bool operator==(const EarlyFile& other) const = default;
};

// Call it before the agent starts, which rolls the files back.
std::vector<EarlyFile> list_early_files();

// Starts recording into the NodeState of `state_descriptor`, which stays open. Prints what cannot be recorded. Throws
// Error if the program would continue with files that do not match its checkpoint.
void attach_to_journal(int state_descriptor, int rank, const std::vector<EarlyFile>& early_files);

}  // namespace libra::file_journal
