#include "journal_preload/attachment.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "file_journal/access_ring.h"
#include "file_journal/path_filter.h"
#include "file_journal/record.h"
#include "journal_preload/path_buffer.h"
#include "journal_preload/system_calls.h"

namespace libra::file_journal {
namespace {

constexpr int kMaxAncestorCount = 8;

NodeState* map_state(int descriptor) {
  struct stat status;
  std::uint64_t magic = 0;
  if (read_status(descriptor, status) != 0 || status.st_size != sizeof(NodeState) ||
      invoke_system_call(SYS_pread64, descriptor, &magic, sizeof magic) < 0 || magic != NodeState::kMagic)
    return nullptr;
  const long address =
      invoke_system_call(SYS_mmap, 0, sizeof(NodeState), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor);
  if (address < 0) return nullptr;
  invoke_system_call(SYS_madvise, address, sizeof(NodeState), MADV_DONTDUMP);
  return reinterpret_cast<NodeState*>(address);
}

int read_parent_pid(int pid) {
  static PathBuffer path;
  const RawFile file(path.assign("/proc/").append_number(pid, 10).append("/stat").get_text(), O_RDONLY);
  char text[128]{};
  invoke_system_call(SYS_read, file.get(), +text, sizeof text - 1);
  const char* name_end = std::strrchr(text, ')');
  return name_end == nullptr ? 0 : std::atoi(name_end + sizeof ") S" - 1);
}

// A parent may have closed the descriptor for this process, as Python's subprocess does.
NodeState* map_ancestor_state(int descriptor) {
  int pid = static_cast<int>(invoke_system_call(SYS_getppid));
  for (int count = 0; count < kMaxAncestorCount && pid > 0; ++count, pid = read_parent_pid(pid)) {
    const DescriptorLink link(descriptor, pid);
    struct stat status;
    if (read_status(AT_FDCWD, link.get_text(), status) != 0 || status.st_size != sizeof(NodeState)) continue;
    if (NodeState* state = map_state(RawFile(link.get_text(), O_RDWR).get())) return state;
  }
  return nullptr;
}

}  // namespace

bool attach_to_node() {
  const char* value = std::getenv(kStateVariable);
  const char* separator = value == nullptr ? nullptr : std::strchr(value, ':');
  if (separator == nullptr) return false;
  const int local_index = std::atoi(separator + 1);
  if (static_cast<std::size_t>(local_index) >= NodeState::kMaxRankCount) return false;
  NodeState* state = map_state(std::atoi(value));
  libra_file_journal_1.local_index = local_index;
  libra_file_journal_1.state = state != nullptr ? state : map_ancestor_state(std::atoi(value));
  return libra_file_journal_1.state != nullptr;
}

bool is_journaled_path(const char* path) {
  return !is_internal_path(get_node_state(), path) && !matches_any_pattern(path, get_node_state().exclusions) &&
         std::ranges::count(libra_file_journal_1.excluded_path_hashes, hash_path(path)) == 0;
}

void list_access(AccessKind kind, std::string_view path) {
  NodeState& state = get_node_state();
  if (path.size() >= PATH_MAX || is_internal_path(state, path.data())) return;
  append_access(state, kind, libra_file_journal_1.local_index, path);
}

}  // namespace libra::file_journal
