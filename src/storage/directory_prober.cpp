#include "storage/directory_prober.h"

#include <system_error>
#include <thread>

#include "storage/failure.h"
#include "storage/layout.h"
#include "storage/posix_disk.h"

namespace libra::storage {

bool DirectoryProber::probe_directory(const std::string& directory, Duration timeout) {
  std::future<void>& probe = last_probes_[directory];
  if (probe.valid() && probe.wait_for(Duration::zero()) != std::future_status::ready) return false;
  std::packaged_task<void()> task([path = join_path(directory, kProbeFileName)] {
    capture_failure([&] {
      PosixDisk disk;
      disk.write_file(path, {}, Durability::kVolatile);
      disk.remove_path(path);
    });
  });
  probe = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {
    return true;  // Without a thread nothing speaks against the directory.
  }
  return probe.wait_for(timeout) == std::future_status::ready;
}

}  // namespace libra::storage
