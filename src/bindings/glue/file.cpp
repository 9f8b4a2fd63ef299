#include "bindings/glue/file.h"

#include "base/capture_error.h"
#include "bindings/call_guard.h"
#include "bindings/error_dispatch.h"
#include "bindings/glue/status.h"
#include "io/background_tasks.h"
#include "runtime/runtime.h"

namespace libra::bindings {
namespace {

static_assert(io::kModeAppend == int{MPI_MODE_APPEND} && io::kModeReadOnly == int{MPI_MODE_RDONLY} &&
              io::kModeWriteOnly == int{MPI_MODE_WRONLY} && io::kCurrentDisplacement == MPI_DISPLACEMENT_CURRENT &&
              static_cast<int>(io::SeekOrigin::kStart) == MPI_SEEK_SET);

void run_unlocked(const std::function<void()>& function) { invoke_callback(&function); }

void write_access_status(MPI_Status* status, std::int64_t byte_count) {
  if (status == MPI_STATUS_IGNORE) return;
  status->MPI_SOURCE = MPI_ANY_SOURCE;
  status->MPI_TAG = MPI_ANY_TAG;
  set_status_byte_count(*status, byte_count);
  set_status_cancelled(*status, false);
}

}  // namespace

Ref<io::File> open_file(Communicator& communicator, std::string_view filename, int access_mode, const Hints& hints) {
  return make_ref<io::File>(communicator, filename, access_mode, hints, run_unlocked);
}

// The handler of an error still gets a valid handle.
void close_file(MPI_File& handle) {
  const MPI_File value = handle;
  const Ref<io::File> file = &read_file(value, "fh");
  int code = MPI_SUCCESS;
  try {
    file->close();
  } catch (...) {
    code = raise_current_exception("MPI_File_close", value);
  }
  if (file_table.find(value) != nullptr) file_table.erase(value);
  handle = MPI_FILE_NULL;
  if (code != MPI_SUCCESS) throw HandledError{code};
}

void delete_named_file(std::string_view filename) {
  const int rank = get_runtime().get_engine().get_rank();
  run_unlocked([&] { io::delete_file(io::strip_file_system_prefix(filename), rank); });
}

void set_file_view(io::File& file, std::int64_t displacement, const Datatype& etype, const Datatype& filetype,
                   std::string_view representation_name, const Hints& hints) {
  file.set_view({displacement, &etype, &filetype, std::string(representation_name)});
  file.merge_hints(hints);
}

void run_file_access(io::File& file, const io::Access& access, MPI_Status* status) {
  write_access_status(status, 0);
  write_access_status(status, file.run_access(access));
}

void end_split_file_access(io::File& file, const AccessForm& form, MPI_Status* status) {
  write_access_status(status, file.end_split_access(form.kind, form.positioning));
}

std::optional<Error> complete_file_accesses() {
  Engine& engine = get_runtime().get_engine();
  if (engine.has_raised_failure()) return std::nullopt;
  std::optional<Error> error = capture_error([&] { io::complete_background_transfers(engine); });
  file_table.visit_entries([&](const Ref<io::File>& file) {
    if (file && !error) error = file->find_unreported_error();
  });
  return error;
}

}  // namespace libra::bindings
