// An open file of a group of ranks. Its collective methods first wait for this rank's nonblocking transfers, and throw
// the same error on every rank.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "io/coordinator.h"
#include "io/data_representation.h"
#include "io/transfer_task.h"

namespace libra::io {

// The values are those of the MPI standard ABI.
enum class SeekOrigin : int { kCurrent = 401, kEnd = 402, kStart = 403 };
inline constexpr std::int64_t kCurrentDisplacement = -1;

enum class Positioning { kExplicit, kIndividual, kShared, kOrdered };

// The arguments of a data access call.
struct Access {
  AccessKind kind = AccessKind::kRead;
  Positioning positioning = Positioning::kExplicit;
  bool is_collective = false;
  std::int64_t offset = 0;  // in etypes; only for kExplicit
  TypedBuffer buffer;
};

// The arguments of MPI_File_set_view.
struct ViewArguments {
  std::int64_t displacement = 0;
  Ref<const Datatype> etype;
  Ref<const Datatype> filetype;
  std::string representation_name;
};

// Runs system calls while other threads may use the library.
using UnlockedRunner = void (*)(const std::function<void()>&);

class File final : public RefCounted {
 public:
  // Collective over `parent`.
  File(Communicator& parent, std::string_view filename, int access_mode, const Hints& hints,
       UnlockedRunner run_unlocked);
  // Collective. The file counts as closed also if it throws.
  void close();

  // It is private to the file.
  Communicator& get_communicator() const { return *communicator_; }
  int get_access_mode() const { return access_mode_; }
  Hints get_hints() const;
  void merge_hints(const Hints& hints) { hints_.merge(hints); }

  std::int64_t get_size() const { return system_file_->get_size(); }
  bool is_atomic() const { return is_atomic_; }
  const ViewArguments& get_view() const { return view_arguments_; }
  std::int64_t get_type_extent(const Datatype& type) const;

  // Collective.
  void set_size(std::int64_t size);
  void preallocate(std::int64_t size);
  void sync();
  void set_atomic(bool is_atomic);
  void set_view(ViewArguments arguments);
  void seek_shared(std::int64_t offset, SeekOrigin origin);

  // Offsets count etypes.
  void seek(std::int64_t offset, SeekOrigin origin);
  std::int64_t get_position() const;
  std::int64_t get_shared_position();
  std::int64_t get_byte_offset(std::int64_t offset) const;

  // Returns the bytes of the buffer that were read or written.
  std::int64_t run_access(const Access& access);
  Ref<Request> start_access(const Access& access);
  // A split collective access does all its work in the first call.
  void begin_split_access(const Access& access);
  std::int64_t end_split_access(AccessKind kind, Positioning positioning);

  // That of a nonblocking transfer, if no call has returned it yet.
  std::optional<Error> find_unreported_error() const;

 private:
  struct SplitAccess {
    AccessKind kind;
    Positioning positioning;
    std::int64_t byte_count;
  };

  std::optional<Error> capture_unlocked(const std::function<void()>& function) const;
  void open_system_file();
  void change_size(std::string_view step, std::int64_t size, void (SystemFile::*change)(std::int64_t) const);
  void complete_transfers();
  void check_writable() const;
  void check_not_sequential() const;
  std::int64_t convert_to_position(std::int64_t offset, std::int64_t base_position, const char* parameter) const;
  std::int64_t find_seek_position(std::int64_t offset, SeekOrigin origin, std::int64_t current_position) const;

  // In file_access.cpp.
  Transfer create_transfer(const Access& access);
  std::int64_t take_position(const Access& access, std::int64_t byte_count);
  std::int64_t take_ordered_position(std::int64_t byte_count);
  bool uses_collective_transfer(const Access& access) const;
  std::int64_t run_transfer(const Access& access, Transfer transfer);
  void run_independent_transfer(Transfer& transfer);
  std::int64_t finish_transfer(const Access& access, const Transfer& transfer) const;
  Ref<TransferTask> create_task(const Access& access, Transfer transfer);

  Ref<Communicator> communicator_;
  const int access_mode_;
  const UnlockedRunner run_unlocked_;
  FileHints hints_;
  Ref<SystemFile> system_file_;
  std::string absolute_path_;  // for kModeDeleteOnClose
  std::optional<Coordinator> coordinator_;
  ViewArguments view_arguments_;
  Ref<const DataRepresentation> representation_;  // null if native
  Ref<const FileView> view_;
  std::int64_t position_ = 0;  // the individual file pointer, in bytes of the view's stream
  bool is_atomic_ = false;
  std::optional<SplitAccess> split_access_;
  std::vector<Ref<TransferTask>> tasks_;  // of nonblocking calls: at least the incomplete and the failed ones
  Ref<TransferTask> last_collective_task_;
};

}  // namespace libra::io
