// The elements that an agent adds to a rank's LD_LIBRARY_PATH, LD_AUDIT and GLIBC_TUNABLES to select the MPI library.
#pragma once

#include <map>
#include <string>

namespace libra {

// Returns false if the colon-separated `list` already starts with `element`.
bool prepend_element(std::string& list, const std::string& element);

// Prepends `element` to the colon-separated list in the variable `name`, and records that in a second variable.
void add_loader_element(std::map<std::string, std::string>& environment, const std::string& name,
                        const std::string& element);

// Removes the recorded elements from this process's environment, so that the programs it starts load their own
// libraries. The loader has read the variables already. Whatever a wrapper script has added stays.
void remove_loader_elements();

}  // namespace libra
