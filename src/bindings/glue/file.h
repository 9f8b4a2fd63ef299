#pragma once

#include <string_view>
#include <tuple>

#include "bindings/file_handles.h"
#include "bindings/glue/data_representation.h"

namespace libra::bindings {

Ref<io::File> open_file(Communicator& communicator, std::string_view filename, int access_mode, const Hints& hints);
void close_file(MPI_File& handle);
void delete_named_file(std::string_view filename);

inline int get_file_access_mode(const io::File& file) { return file.get_access_mode(); }
inline Ref<const Group> get_file_group(const io::File& file) { return &file.get_communicator().get_group(); }
inline Hints get_file_hints(const io::File& file) { return file.get_hints(); }
inline void set_file_hints(io::File& file, const Hints& hints) { file.merge_hints(hints); }
inline std::int64_t get_file_size(const io::File& file) { return file.get_size(); }
inline void set_file_size(io::File& file, std::int64_t size) { file.set_size(size); }
inline void preallocate_file(io::File& file, std::int64_t size) { file.preallocate(size); }
inline void sync_file(io::File& file) { file.sync(); }
inline bool is_file_atomic(const io::File& file) { return file.is_atomic(); }
inline void set_file_atomicity(io::File& file, bool is_atomic) { file.set_atomic(is_atomic); }

void set_file_view(io::File& file, std::int64_t displacement, const Datatype& etype, const Datatype& filetype,
                   std::string_view representation_name, const Hints& hints);
inline io::ViewArguments get_file_view(const io::File& file) { return file.get_view(); }
inline std::int64_t get_file_type_extent(const io::File& file, const Datatype& type) {
  return file.get_type_extent(type);
}

inline void seek_file(io::File& file, std::int64_t offset, int origin) {
  file.seek(offset, static_cast<io::SeekOrigin>(origin));
}
inline void seek_shared_file(io::File& file, std::int64_t offset, int origin) {
  file.seek_shared(offset, static_cast<io::SeekOrigin>(origin));
}
inline std::int64_t get_file_position(const io::File& file) { return file.get_position(); }
inline std::int64_t get_shared_file_position(io::File& file) { return file.get_shared_position(); }
inline std::int64_t get_file_byte_offset(const io::File& file, std::int64_t offset) {
  return file.get_byte_offset(offset);
}

// What the name of a data access function tells.
struct AccessForm {
  io::AccessKind kind;
  io::Positioning positioning;
  bool is_collective;

  io::Access create_access(const TypedBuffer& buffer) const { return {kind, positioning, is_collective, 0, buffer}; }
  io::Access create_access(std::int64_t offset, const TypedBuffer& buffer) const {
    return {kind, positioning, is_collective, offset, buffer};
  }
};

inline constexpr AccessForm kRead{io::AccessKind::kRead, io::Positioning::kIndividual, false};
inline constexpr AccessForm kReadAll{io::AccessKind::kRead, io::Positioning::kIndividual, true};
inline constexpr AccessForm kReadAt{io::AccessKind::kRead, io::Positioning::kExplicit, false};
inline constexpr AccessForm kReadAtAll{io::AccessKind::kRead, io::Positioning::kExplicit, true};
inline constexpr AccessForm kReadShared{io::AccessKind::kRead, io::Positioning::kShared, false};
inline constexpr AccessForm kReadOrdered{io::AccessKind::kRead, io::Positioning::kOrdered, true};
inline constexpr AccessForm kWrite{io::AccessKind::kWrite, io::Positioning::kIndividual, false};
inline constexpr AccessForm kWriteAll{io::AccessKind::kWrite, io::Positioning::kIndividual, true};
inline constexpr AccessForm kWriteAt{io::AccessKind::kWrite, io::Positioning::kExplicit, false};
inline constexpr AccessForm kWriteAtAll{io::AccessKind::kWrite, io::Positioning::kExplicit, true};
inline constexpr AccessForm kWriteShared{io::AccessKind::kWrite, io::Positioning::kShared, false};
inline constexpr AccessForm kWriteOrdered{io::AccessKind::kWrite, io::Positioning::kOrdered, true};

// The status has a count of 0 after an error.
void run_file_access(io::File& file, const io::Access& access, MPI_Status* status);
void end_split_file_access(io::File& file, const AccessForm& form, MPI_Status* status);

template <AccessForm kForm>
void run_access(io::File& file, const TypedBuffer& buffer, MPI_Status* status) {
  run_file_access(file, kForm.create_access(buffer), status);
}
template <AccessForm kForm>
void run_access(io::File& file, std::int64_t offset, const TypedBuffer& buffer, MPI_Status* status) {
  run_file_access(file, kForm.create_access(offset, buffer), status);
}
// `arguments` are the buffer, or the offset and the buffer.
template <AccessForm kForm, typename... Arguments>
Ref<Request> start_access(io::File& file, const Arguments&... arguments) {
  return file.start_access(kForm.create_access(arguments...));
}
template <AccessForm kForm, typename... Arguments>
void begin_access(io::File& file, const Arguments&... arguments) {
  file.begin_split_access(kForm.create_access(arguments...));
}
template <AccessForm kForm>
void end_access(io::File& file, MPI_Status* status) {
  end_split_file_access(file, kForm, status);
}

// Waits for the nonblocking accesses of all files, and returns an error that no call has returned yet.
std::optional<Error> complete_file_accesses();

}  // namespace libra::bindings
