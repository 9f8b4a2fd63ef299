#include "io/transfer.h"

#include "base/capture_error.h"
#include "io/direct_access.h"

namespace libra::io {

bool Transfer::try_finish_job(std::shared_ptr<const IoJob>& job) {
  if (job && !job->is_done()) return false;
  if (job) record_error(std::exchange(job, nullptr)->get_error());
  return true;
}

void Transfer::access_directly() {
  record_error(capture_error([this] {
    if (is_write()) return write_directly(*file, *view, position, buffer);
    byte_count = read_directly(*file, *view, position, buffer, hints.read_sieving != HintSwitch::kDisable);
  }));
}

}  // namespace libra::io
