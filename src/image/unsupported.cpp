// What remains of capture/ and restore/ on other processors. The agent asks find_image_obstacle before it uses either.
#ifndef __x86_64__

#include "base/error.h"
#include "image/host_fingerprint.h"
#include "image/image_service.h"
#include "image/program_files.h"
#include "image/renewal.h"
#include "image/restorer.h"

namespace libra {

std::function<void()> create_image_service(void (* /*prepare_thaw*/)()) { return {}; }

pid_t find_restored_thread_id(pid_t /*previous_id*/) { return 0; }

ProgramFilePaths list_program_files(FileDescriptor& /*file*/, image::Extent /*extent*/) { return {}; }

int run_restorer() { throw_error(ErrorClass::kUnsupportedOperation, "{}", find_image_obstacle().value_or("")); }

}  // namespace libra

#endif
