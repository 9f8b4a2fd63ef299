#include "image/capture/mapping_inspection.h"

#include <sys/auxv.h>
#include <sys/mman.h>

#include <algorithm>

#include "image/capture/file_digest.h"
#include "image/capture/proc_files.h"
#include "image/capture/shared_descriptors.h"
#include "image/capture/system_services.h"

namespace libra::image {
namespace {

// An entry of VmFlags in /proc/self/smaps.
struct MappingFlag {
  std::string_view name;
  int mmap_flag = 0;
  int advice = 0;
  const char* refused_kind = nullptr;
};

constexpr MappingFlag kMappingFlags[] = {{.name = "gd", .mmap_flag = MAP_GROWSDOWN},
                                         {.name = "nr", .mmap_flag = MAP_NORESERVE},
                                         {.name = "hg", .advice = MADV_HUGEPAGE},
                                         {.name = "nh", .advice = MADV_NOHUGEPAGE},
                                         {.name = "dd", .advice = MADV_DONTDUMP},
                                         {.name = "dc", .advice = MADV_DONTFORK},
                                         {.name = "wf", .advice = MADV_WIPEONFORK},
                                         {.name = "io", .refused_kind = "device memory"},
                                         {.name = "pf", .refused_kind = "device memory"},
                                         {.name = "ss", .refused_kind = "a shadow stack"},
                                         {.name = "um", .refused_kind = "under userfaultfd"}};

struct FileVersion {
  dev_t device;
  ino_t inode;
  off_t byte_count;
  std::int64_t change_time_s;
  std::int64_t change_time_ns;

  bool operator==(const FileVersion&) const = default;
};

// Only the first save reads the files.
FixedVector<std::pair<FileVersion, std::uint64_t>, 1024> known_digests;

std::optional<std::uint64_t> find_digest(const char* path, const struct stat& status) {
  const FileVersion version{status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec,
                            status.st_ctim.tv_nsec};
  for (const auto& [known_version, digest] : known_digests) {
    if (known_version == version) return digest;
  }
  const std::optional<std::uint64_t> digest = compute_file_digest(RawFile(path).get_descriptor(), status);
  if (known_digests.has_overflowed()) known_digests.clear();
  if (digest) known_digests.append({version, *digest});
  return digest;
}

class MappingInspector {
 public:
  MappingInspector(const InheritedIdentities& inherited_files, ImageTables& tables, Refusal& refusal)
      : inherited_files_(inherited_files), tables_(tables), refusal_(refusal) {}

  // VmFlags is the last line of each mapping.
  void handle_line(std::string_view line) {
    if (line[0] < 'A' || line[0] > 'Z') {
      line_[line.copy(line_.data(), line_.size() - 1)] = '\0';
      modified_byte_count_ = 0;
    } else if (line.starts_with("Anonymous:") || line.starts_with("Swap:") || line.starts_with("Private_Hugetlb:")) {
      modified_byte_count_ += kKiB * find_labeled_number(line, ":").value_or(0);
    } else if (line.starts_with("VmFlags:")) {
      add_mapping(parse_maps_entry(line_.data()), line);
    }
  }

 private:
  void add_mapping(const MapsEntry& entry, std::string_view flag_names) {
    // The C library keeps calling the vDSO that the process started with; see clock_redirection.h.
    const bool is_first_vdso = entry.is_vdso() && entry.begin == ::getauxval(AT_SYSINFO_EHDR);
    if (entry.is_outside_user_space() || (entry.is_kernel_mapping() && !is_first_vdso)) return;
    if (entry.begin == reinterpret_cast<std::uintptr_t>(&tables_) || entry.begin == tables_.output_address ||
        entry.name == "[uprobes]")
      return;
    record_ = {.address = entry.begin,
               .byte_count = entry.end - entry.begin,
               .protection = (entry.permissions[0] == 'r' ? PROT_READ : 0) |
                             (entry.permissions[1] == 'w' ? PROT_WRITE : 0) |
                             (entry.permissions[2] == 'x' ? PROT_EXEC : 0),
               .flags = entry.permissions[3] == 's' ? MAP_SHARED : MAP_PRIVATE};
    selection_ = modified_byte_count_ == 0 ? PageSelection::kNone : PageSelection::kModified;
    if (modified_byte_count_ == record_.byte_count) selection_ = PageSelection::kAllModified;
    if (is_first_vdso) selection_ = PageSelection::kAllReadable;
    if (entry.inode != 0 || entry.name.starts_with('/'))
      select_source(entry, flag_names.find(" mw") != std::string_view::npos);
    while (!flag_names.empty()) apply_flag(entry, take_word(flag_names));
    tables_.mappings.append(record_);
    tables_.page_selections.append(selection_);
    tables_.max_data_byte_count +=
        selection_ == PageSelection::kAllReadable ? record_.byte_count : modified_byte_count_;
  }

  void apply_flag(const MapsEntry& entry, std::string_view name) {
    const auto* const flag = std::ranges::find(kMappingFlags, name, &MappingFlag::name);
    if (flag == std::end(kMappingFlags)) return;
    if (flag->refused_kind != nullptr) refuse_mapping(entry, flag->refused_kind);
    record_.flags |= flag->mmap_flag;
    if (flag->advice != 0) record_.advice_bits |= std::uint64_t{1} << flag->advice;
  }

  void select_source(const MapsEntry& entry, bool may_write) {
    record_.file_offset = entry.file_offset;
    for (const InheritedIdentity& file : inherited_files_) {
      if (file.device != entry.device || file.inode != entry.inode) continue;
      record_.source = MappingSource::kInheritedFile;
      record_.source_index = tables_.add_text(file.name.data());
      return;
    }
    if (is_scratch_file(entry.name)) {
      record_.source = MappingSource::kInheritedFile;
      record_.source_index = tables_.add_text(format_scratch_name(entry.inode).data());
      return;
    }
    struct stat status {};
    const bool has_path = is_path_of_inode(entry.name.data(), entry.inode, status);
    const bool is_shared = (record_.flags & MAP_SHARED) != 0;
    if (entry.name == "/dev/zero" && !is_shared) return;
    if (has_path && !S_ISREG(status.st_mode)) return refuse_mapping(entry, "device memory");
    const bool is_writable = is_shared && may_write;
    if (is_shared && (is_memory_file(entry.name) || (is_writable && !has_path)))
      return refuse_mapping(entry, "shared memory");
    const bool is_cache = is_shared && !is_writable && is_service_cache(entry.name);
    if (has_path && !is_cache && add_mapped_file(entry.name, status, is_writable)) return;
    // The file has been deleted or replaced, as by a system update, or may be at any time. The mapping has its pages.
    record_.flags = MAP_PRIVATE;
    record_.file_offset = 0;
    if (record_.protection != PROT_NONE) selection_ = PageSelection::kAllReadable;
  }

  static bool is_memory_file(std::string_view path) {
    return std::ranges::any_of(std::array{"/dev/shm/", "/dev/zero", "/memfd:", "/SYSV", "/anon_hugepage", "["},
                               [&](const char* prefix) { return path.starts_with(prefix); });
  }

  // The mappings of one file are mostly adjacent.
  bool add_mapped_file(std::string_view path, const struct stat& status, bool is_writable) {
    auto& files = tables_.mapped_files;
    const MappedFileRecord* const last = files.size() == 0 ? nullptr : files.end() - 1;
    if (last == nullptr || &tables_.text[last->path] != path || last->is_writable != is_writable) {
      const std::optional<std::uint64_t> digest = is_writable ? 0 : find_digest(path.data(), status);
      if (!digest) return false;
      files.append({tables_.add_text(path), is_writable, static_cast<std::uint64_t>(status.st_size), *digest});
    }
    record_.source = MappingSource::kMappedFile;
    record_.source_index = files.size() - 1;
    return true;
  }

  void refuse_mapping(const MapsEntry& entry, const char* kind) {
    refusal_.record("the mapping %s at %#lx is %s", entry.name.empty() ? "of anonymous memory" : entry.name.data(),
                    entry.begin, kind);
  }

  const InheritedIdentities& inherited_files_;
  ImageTables& tables_;
  Refusal& refusal_;
  // These describe the current mapping.
  std::array<char, PATH_MAX + 128> line_{};
  std::uint64_t modified_byte_count_ = 0;
  MappingRecord record_{};
  PageSelection selection_ = PageSelection::kNone;
};

}  // namespace

void inspect_mappings(const InheritedIdentities& inherited_files, ImageTables& tables, Refusal& refusal) {
  constexpr const char* kPath = "/proc/self/smaps";
  MappingInspector inspector(inherited_files, tables, refusal);
  LineReader reader(kPath);
  while (const auto line = reader.read_line()) inspector.handle_line(*line);
  if (reader.get_error() != 0) refusal.record_error("read", kPath, reader.get_error());
}

}  // namespace libra::image
