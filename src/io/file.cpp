#include "io/file.h"

#include <bit>
#include <filesystem>

#include "base/capture_error.h"
#include "construction/duplication.h"
#include "construction/step_agreement.h"
#include "image/shared_resize_scope.h"
#include "io/io_buffer.h"
#include "p2p/engine.h"

namespace libra::io {
namespace {

constexpr int kDefaultPermissions = 0666;

void check_access_mode(int mode) {
  constexpr int kAllModes = 2 * kModeWriteOnly - 1;
  const auto reject = [mode](const char* problem) {
    throw_error(ErrorClass::kAccessMode, "amode = {} {}", mode, problem);
  };
  if ((mode & ~kAllModes) != 0) reject("has bits that are no file access mode");
  if (!std::has_single_bit(static_cast<unsigned>(mode & (kModeReadOnly | kModeReadWrite | kModeWriteOnly)))) {
    reject("needs exactly one of MPI_MODE_RDONLY, MPI_MODE_RDWR and MPI_MODE_WRONLY");
  }
  if ((mode & kModeReadOnly) != 0 && (mode & (kModeCreate | kModeExclusive)) != 0) {
    reject("combines MPI_MODE_RDONLY with MPI_MODE_CREATE or MPI_MODE_EXCL");
  }
  if ((mode & kModeReadWrite) != 0 && (mode & kModeSequential) != 0) {
    reject("combines MPI_MODE_RDWR with MPI_MODE_SEQUENTIAL");
  }
}

Ref<Communicator> create_file_communicator(Communicator& parent, std::string_view filename) {
  if (parent.is_intercommunicator()) throw_error(ErrorClass::kCommunicator, "comm is an intercommunicator");
  Ref<Communicator> communicator = duplicate_communicator(parent);
  communicator->set_name(format_text("file '{:.200}'", filename));
  return communicator;
}

}  // namespace

File::File(Communicator& parent, std::string_view filename, int access_mode, const Hints& hints,
           UnlockedRunner run_unlocked)
    : communicator_(create_file_communicator(parent, filename)),
      access_mode_(access_mode),
      run_unlocked_(run_unlocked),
      system_file_(make_ref<SystemFile>(strip_file_system_prefix(filename), parent.get_engine().get_rank())) {
  const Datatype& byte_type = get_predefined_type(TypeId::kByte);
  view_arguments_ = {0, &byte_type, &byte_type, "native"};
  view_ = make_ref<FileView>(0, 1, byte_type);
  hints_.merge(hints);
  // Rank 0 creates the file after any rank's deletion of an older one, and the others must find that file.
  const bool is_first = communicator_->get_rank() == 0;
  const auto open_if = [this](bool is_due) { return capture_unlocked([&] { is_due ? open_system_file() : void(); }); };
  agree_on_step(*communicator_, "check", capture_error([&] { check_access_mode(access_mode); }), "amode", access_mode);
  agree_on_step(*communicator_, "create", open_if(is_first));
  coordinator_.emplace(*communicator_);
  const std::optional<Error> error = capture_error([&] { agree_on_step(*communicator_, "open", open_if(!is_first)); });
  if (error) {
    coordinator_->stop();
    throw Error(*error);
  }
  coordinator_->reset_shared_position(position_);
}

void File::open_system_file() {
  const int creation_modes = communicator_->get_rank() == 0 ? 0 : kModeCreate | kModeExclusive;
  const int permissions = hints_.permissions > 0 ? static_cast<int>(hints_.permissions) : kDefaultPermissions;
  const bool has_other_nodes = communicator_->get_engine().get_placement().get_node_count() > 1;
  try {
    system_file_->open(access_mode_ & ~creation_modes, permissions, has_other_nodes);
  } catch (const Error& error) {
    if (error.get_class() != ErrorClass::kNoSuchFile || communicator_->get_rank() == 0) throw;
    throw_error(error.get_class(), "{}; the first rank has opened it, so the ranks' hosts do not share this path",
                error.what());
  }
  if ((access_mode_ & kModeAppend) != 0) position_ = system_file_->get_size();
  if ((access_mode_ & kModeDeleteOnClose) == 0) return;
  std::error_code error_code;
  absolute_path_ = std::filesystem::absolute(system_file_->get_path(), error_code);
}

void File::close() {
  complete_transfers();
  const std::optional<Error> transfer_error = find_unreported_error();
  const std::optional<Error> close_error = capture_unlocked([this] { system_file_->close(); });
  tasks_.clear();
  release_kept_buffers();
  std::optional<Error> error =
      capture_error([&] { agree_on_step(*communicator_, "close", transfer_error ? transfer_error : close_error); });
  communicator_->get_engine().throw_if_failed();
  // After a mismatch another rank may still send requests.
  if (error && error->get_class() == ErrorClass::kNotSame) throw Error(*error);
  coordinator_->stop();
  if ((access_mode_ & kModeDeleteOnClose) != 0) {
    const int world_rank = communicator_->get_engine().get_rank();
    if (!error && communicator_->get_rank() == 0)
      error = capture_unlocked([&] { delete_file(absolute_path_, world_rank); });
    agree_on_step(*communicator_, "delete", error);
  }
  if (error) throw Error(*error);
}

std::optional<Error> File::capture_unlocked(const std::function<void()>& function) const {
  return capture_error([&] { run_unlocked_(function); });
}

void File::complete_transfers() {
  // Other threads may start transfers during a wait.
  for (const Ref<TransferTask>& task : std::vector(tasks_)) {
    if (!task->is_complete()) communicator_->get_engine().wait(*task);
  }
  last_collective_task_ = {};
}

std::optional<Error> File::find_unreported_error() const {
  const auto task = std::ranges::find_if(tasks_, [](const auto& entry) { return entry->has_unreported_error(); });
  return task != tasks_.end() ? (*task)->get_completion().error : std::nullopt;
}

Hints File::get_hints() const {
  FileHints hints = hints_;
  hints.window_size = select_window_size(*communicator_, *system_file_, hints_, AccessKind::kWrite);
  hints.aggregator_count = select_aggregator_count(*communicator_, hints_);
  Hints entries = hints.list_entries();
  entries["filename"] = system_file_->get_path().substr(0, 1023);
  entries["mpi_memory_alloc_kinds"] = "mpi,system";
  return entries;
}

std::int64_t File::get_type_extent(const Datatype& type) const {
  return representation_ ? representation_->create_file_type(type)->get_extent() : type.get_extent();
}

void File::check_writable() const {
  if ((access_mode_ & kModeReadOnly) == 0) return;
  throw_error(ErrorClass::kReadOnly, "{} is open with MPI_MODE_RDONLY", communicator_->get_name());
}

void File::check_not_sequential() const {
  if ((access_mode_ & kModeSequential) == 0) return;
  throw_error(ErrorClass::kUnsupportedOperation, "{} is open with MPI_MODE_SEQUENTIAL", communicator_->get_name());
}

void File::set_size(std::int64_t size) { change_size("set_size", size, &SystemFile::set_size); }

void File::preallocate(std::int64_t size) { change_size("preallocate", size, &SystemFile::preallocate); }

// The first agreement ends all earlier accesses, and the second precedes all later ones.
void File::change_size(std::string_view step, std::int64_t size, void (SystemFile::*change)(std::int64_t) const) {
  check_writable();
  check_not_sequential();
  complete_transfers();
  const auto check_size = [size] {
    if (size < 0) throw_error(ErrorClass::kArgument, "size = {} is negative", size);
  };
  const SharedResizeScope resize_scope;
  agree_on_step(*communicator_, step, capture_error(check_size), "size", size);
  agree_on_step(*communicator_, step, capture_unlocked([&] {
    if (communicator_->get_rank() == 0) (*system_file_.*change)(size);
  }));
  // An image would record the old size from the NFS client's cache.
  if (system_file_->get_kind() == FileSystemKind::kNfs) run_unlocked_([this] { system_file_->get_size(); });
}

void File::sync() {
  complete_transfers();
  const std::optional<Error> transfer_error = find_unreported_error();
  const std::optional<Error> sync_error = capture_unlocked([this] { system_file_->sync(); });
  agree_on_step(*communicator_, "sync", transfer_error ? transfer_error : sync_error);
}

void File::set_atomic(bool is_atomic) {
  complete_transfers();
  agree_on_step(*communicator_, "set_atomicity", std::nullopt, "flag", is_atomic ? 1 : 0);
  is_atomic_ = is_atomic;
}

void File::set_view(ViewArguments arguments) {
  complete_transfers();
  const bool is_sequential = (access_mode_ & kModeSequential) != 0;
  if (is_sequential) agree_on_step(*communicator_, "find_displacement", std::nullopt);
  Ref<const DataRepresentation> representation;
  Ref<const FileView> view;
  const std::optional<Error> error = capture_error([&] {
    if (is_sequential != (arguments.displacement == kCurrentDisplacement)) {
      throw_error(ErrorClass::kArgument,
                  "disp = {} must be MPI_DISPLACEMENT_CURRENT if and only if the file is open with "
                  "MPI_MODE_SEQUENTIAL",
                  arguments.displacement);
    }
    if (is_sequential) arguments.displacement = view_->get_offset(coordinator_->advance_shared_position(0));
    representation = find_data_representation(arguments.representation_name);
    const auto create_view = [&](const Datatype& type, std::int64_t etype_size, const char* parameter) {
      if (!type.is_committed()) throw_error(ErrorClass::kType, "{} is not committed", parameter);
      auto result = make_ref<FileView>(arguments.displacement, etype_size,
                                       representation ? *representation->create_file_type(type) : type);
      if ((access_mode_ & kModeReadOnly) != 0 || result->is_tile_ordered()) return result;
      throw_error(ErrorClass::kIo, "{} has decreasing or overlapping displacements, and the file is writable",
                  parameter);
    };
    const Datatype& etype = *arguments.etype;
    create_view(etype, 1, "etype");
    view = create_view(*arguments.filetype, representation ? representation->compute_size(etype) : etype.get_size(),
                       "filetype");
  });
  const auto name_hash = static_cast<std::int64_t>(std::hash<std::string>()(arguments.representation_name));
  agree_on_step(*communicator_, "set_view", error, "datarep", name_hash);
  view_arguments_ = std::move(arguments);
  representation_ = std::move(representation);
  view_ = std::move(view);
  position_ = 0;
  coordinator_->reset_shared_position(0);
}

std::int64_t File::convert_to_position(std::int64_t offset, std::int64_t base_position, const char* parameter) const {
  const __int128_t position = __int128_t{offset} * view_->get_etype_size() + base_position;
  if (position < 0 || position > INT64_MAX) {
    throw_error(ErrorClass::kArgument, "{} = {} gives a {} position in the file", parameter, offset,
                position < 0 ? "negative" : "too large");
  }
  return static_cast<std::int64_t>(position);
}

std::int64_t File::find_seek_position(std::int64_t offset, SeekOrigin origin, std::int64_t current_position) const {
  switch (origin) {
    case SeekOrigin::kStart:
      return convert_to_position(offset, 0, "offset");
    case SeekOrigin::kCurrent:
      return convert_to_position(offset, current_position, "offset");
    case SeekOrigin::kEnd:
      return convert_to_position(offset, view_->find_end_position(get_size()), "offset");
  }
  throw_error(ErrorClass::kArgument, "whence = {} is not MPI_SEEK_SET, MPI_SEEK_CUR or MPI_SEEK_END",
              static_cast<int>(origin));
}

void File::seek(std::int64_t offset, SeekOrigin origin) {
  check_not_sequential();
  position_ = find_seek_position(offset, origin, position_);
}

void File::seek_shared(std::int64_t offset, SeekOrigin origin) {
  check_not_sequential();
  complete_transfers();
  const std::uint64_t arguments = static_cast<std::uint64_t>(offset) * 1024 + static_cast<std::uint64_t>(origin);
  agree_on_step(*communicator_, "seek_shared", std::nullopt, "offset or whence", static_cast<std::int64_t>(arguments));
  std::int64_t position = 0;
  agree_on_step(*communicator_, "find_position", capture_error([&] {
    if (communicator_->get_rank() != 0) return;
    position = find_seek_position(offset, origin, coordinator_->advance_shared_position(0));
  }));
  coordinator_->reset_shared_position(broadcast_value(*communicator_, position, 0));
}

std::int64_t File::get_position() const {
  check_not_sequential();
  return position_ / std::max<std::int64_t>(1, view_->get_etype_size());
}

std::int64_t File::get_shared_position() {
  return coordinator_->advance_shared_position(0) / std::max<std::int64_t>(1, view_->get_etype_size());
}

std::int64_t File::get_byte_offset(std::int64_t offset) const {
  const std::int64_t position = convert_to_position(offset, 0, "offset");
  view_->check_range({position, view_->is_empty() ? 0 : 1});
  return view_->get_offset(position);
}

}  // namespace libra::io
