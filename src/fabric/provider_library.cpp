#include "fabric/provider_library.h"

#include <dlfcn.h>

#include <cstdlib>
#include <memory>
#include <utility>
#include <vector>

#include "base/error.h"

namespace libra::fabric {
namespace {

constexpr const char* kFabricLibraryName = "libfabric.so.1";
constexpr const char* kConnectionLibraryName = "librdmacm.so.1";
constexpr const char* kVerbsLibraryName = "libibverbs.so.1";

constexpr std::pair<const char*, const char*> kProviderVariables[] = {
    // The cache watches the program's memory, with a thread or with patches in the C library.
    {"FI_MR_CACHE_MAX_COUNT", "0"},
    {"FI_MR_CACHE_MONITOR", "disabled"},
    // It sizes the completion queue. A rank has at most 32 links.
    {"FI_UNIVERSE_SIZE", "32"},
    // Without shared receive buffers, libfabric 1.17 crashes when it closes a connection that has unread packets.
    {"FI_OFI_RXM_USE_SRX", "1"},
    {"FI_OFI_RXM_MSG_RX_SIZE", "256"},
    {"RDMAV_FORK_SAFE", "1"},
    {"FI_EFA_FORK_SAFE", "1"},
    {"CXI_FORK_SAFE", "1"},
    // Loading the PSM libraries would replace the program's signal handlers.
    {"IPATH_NO_BACKTRACE", "1"},
    {"HFI_NO_BACKTRACE", "1"}};

using LibraryHandle = std::unique_ptr<void, int (*)(void*)>;

LibraryHandle find_loaded_library(const char* name) {
  LibraryHandle library(::dlopen(name, RTLD_NOW | RTLD_NOLOAD), ::dlclose);
  ::dlerror();
  return library;
}

template <typename Function>
Function* find_function(const LibraryHandle& library, const char* name) {
  return reinterpret_cast<Function*>(::dlsym(library.get(), name));
}

// librdmacm keeps each device open for the life of the process. Once it is unloaded, nothing else refers to them.
void unload_connection_library(LibraryHandle library) {
  const LibraryHandle verbs_library = find_loaded_library(kVerbsLibraryName);
  if (!library || !verbs_library) return;
  const auto get_devices = find_function<void**(int*)>(library, "rdma_get_devices");
  const auto free_devices = find_function<void(void**)>(library, "rdma_free_devices");
  const auto close_device = find_function<int(void*)>(verbs_library, "ibv_close_device");
  int device_count = 0;
  void** const device_list = get_devices && free_devices && close_device ? get_devices(&device_count) : nullptr;
  if (device_list == nullptr) return;
  const std::vector<void*> devices(device_list, device_list + device_count);
  free_devices(device_list);
  library.reset();
  if (find_loaded_library(kConnectionLibraryName)) return;
  for (void* device : devices) close_device(device);
}

}  // namespace

void set_provider_variables() {
  for (const auto& [name, value] : kProviderVariables) ::setenv(name, value, /*replace=*/0);
}

bool is_provider_library_loaded() {
  return find_loaded_library(kFabricLibraryName) || find_loaded_library(kConnectionLibraryName);
}

void keep_provider_library_loaded() { ::dlopen(kFabricLibraryName, RTLD_NOW | RTLD_NOLOAD); }

ProviderLibrary::ProviderLibrary() : handle_(::dlopen(kFabricLibraryName, RTLD_NOW)) {
  if (handle_ == nullptr) throw_error(ErrorClass::kOther, "{}", ::dlerror());
}

ProviderLibrary::~ProviderLibrary() {
  LibraryHandle connection_library = find_loaded_library(kConnectionLibraryName);
  ::dlclose(handle_);
  unload_connection_library(std::move(connection_library));
}

void* ProviderLibrary::get_symbol(const char* name) const {
  void* const symbol = ::dlsym(handle_, name);
  if (symbol == nullptr) throw_error(ErrorClass::kOther, "{} has no function {}", kFabricLibraryName, name);
  return symbol;
}

}  // namespace libra::fabric
