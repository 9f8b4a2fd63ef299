#include "file_journal/preload_variables.h"

#include "base/loader_variables.h"

namespace libra::file_journal {

// LD_PRELOAD is also split at spaces, and LD_LIBRARY_PATH is not. AddressSanitizer wants to be the first library, but
// works behind one that calls its functions.
bool add_preload_variables(const std::string& library_directory, std::map<std::string, std::string>& environment) {
  const std::string name = "libra_file_journal.so";
  const bool has_space = library_directory.find(' ') != std::string::npos;
  if (has_space) prepend_element(environment["LD_LIBRARY_PATH"], library_directory);
  prepend_element(environment["ASAN_OPTIONS"], "verify_asan_link_order=0");
  return prepend_element(environment["LD_PRELOAD"], has_space ? name : library_directory + '/' + name);
}

}  // namespace libra::file_journal
