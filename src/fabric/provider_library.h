// Loads libfabric at run time, and unloads it so that the process can be saved.
#pragma once

namespace libra::fabric {

// Gives the providers' variables the values that Libra needs, unless the user has set them. It calls setenv, so no
// other thread may read the environment.
void set_provider_variables();

// Whether something else in the process has loaded the libraries, which then cannot be unloaded.
bool is_provider_library_loaded();

// For a process that exits: a leak checker would report the static data of an unloaded library.
void keep_provider_library_loaded();

class ProviderLibrary {
 public:
  // Throws an Error with the loader's message.
  ProviderLibrary();
  ProviderLibrary(const ProviderLibrary&) = delete;
  ProviderLibrary& operator=(const ProviderLibrary&) = delete;
  ~ProviderLibrary();

  template <typename Function>
  Function* get_function(const char* name) const {
    return reinterpret_cast<Function*>(get_symbol(name));
  }

 private:
  void* get_symbol(const char* name) const;

  void* handle_;
};

}  // namespace libra::fabric
