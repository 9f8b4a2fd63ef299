// Collective access to a three-dimensional field of doubles in a file of the working directory. The time runs from the
// open to the close, without a sync, and a write creates a new file.
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cmath>
#include <numeric>
#include <stdexcept>

#include "cases.h"

namespace benchmarks {
namespace {

constexpr const char* kPath = "mpi_benchmark.dat";
constexpr int kLevelCount = 50;
constexpr int kMaxPieceLength = 16;
constexpr int kMinRunCount = 3;
constexpr std::int64_t kPlainWriteWordCount = 1 << 17;

// The runs of cells that a rank has in every level.
struct Columns {
  std::vector<int> starts;
  std::vector<int> lengths;
};

// One rectangle per rank.
Columns list_tile_columns(const Trial& trial, int width) {
  std::array<int, 2> counts{};
  MPI_Dims_create(trial.get_rank_count(), 2, counts.data());
  const auto find_edge = [&](int axis, int index) {
    return static_cast<int>(std::int64_t{width} * index / counts[axis]);
  };
  const int row = trial.get_rank() / counts[1];
  const int column = trial.get_rank() % counts[1];
  Columns columns;
  for (int y = find_edge(0, row); y < find_edge(0, row + 1); ++y) {
    columns.starts.push_back(y * width + find_edge(1, column));
    columns.lengths.push_back(find_edge(1, column + 1) - find_edge(1, column));
  }
  return columns;
}

// Pieces of random lengths go to random ranks, as the cells of an unstructured mesh do.
Columns list_scattered_columns(const Trial& trial, int cell_count) {
  Columns columns;
  for (int start = 0, length = 0; start < cell_count; start += length) {
    const std::uint64_t hash = compute_hash(trial.get_seed(), start);
    length = std::min(1 + static_cast<int>(hash % kMaxPieceLength), cell_count - start);
    if (static_cast<int>((hash >> 32) % trial.get_rank_count()) != trial.get_rank()) continue;
    columns.starts.push_back(start);
    columns.lengths.push_back(length);
  }
  return columns;
}

// Every word of the file is its own index.
class FileField {
 public:
  explicit FileField(Trial& trial) : trial_(trial) {
    const std::string_view pattern = trial.parse_choice({"field", "pieces", "plain"});
    const int width = static_cast<int>(std::sqrt(trial.parse_positive_count() * double{1 << 17} / kLevelCount));
    trial.require_no_more_parameters();
    if (width > 1 << 12) throw std::invalid_argument("the size is above 6400 MiB");
    level_size_ = width * width;
    is_plain_ = pattern == "plain";
    Columns columns;
    if (pattern == "field") columns = list_tile_columns(trial, width);
    if (pattern == "pieces") columns = list_scattered_columns(trial, level_size_);
    if (is_plain_ && trial.get_rank() == 0) columns = {{0}, {level_size_}};
    create_values(columns);
    MPI_Datatype level_type = MPI_DATATYPE_NULL;
    MPI_Type_indexed(static_cast<int>(columns.starts.size()), columns.lengths.data(), columns.starts.data(), MPI_DOUBLE,
                     &level_type);
    MPI_Type_create_resized(level_type, 0, MPI_Aint{level_size_} * 8, &filetype_);
    MPI_Type_commit(&filetype_);
    MPI_Type_free(&level_type);
  }
  FileField(const FileField&) = delete;
  ~FileField() {
    MPI_Type_free(&filetype_);
    remove_file();
  }

  const std::vector<double>& get_values() const { return values_; }

  void remove_file() const {
    MPI_Barrier(MPI_COMM_WORLD);
    if (trial_.get_rank() == 0) ::unlink(kPath);
  }

  void write_file() { access_file(true, values_); }
  void read_file(std::vector<double>& values) { access_file(false, values); }

  // Each rank checks one contiguous part, without MPI.
  std::int64_t count_file_mismatches() const {
    const std::int64_t word_count = std::int64_t{level_size_} * kLevelCount;
    const std::int64_t begin = word_count * trial_.get_rank() / trial_.get_rank_count();
    std::vector<double> words(word_count * (trial_.get_rank() + 1) / trial_.get_rank_count() - begin, -1);
    access_plainly(false, words, begin);
    std::int64_t mismatch_count = 0;
    for (std::int64_t index = 0; index < std::ssize(words); ++index) mismatch_count += words[index] != begin + index;
    return mismatch_count;
  }

 private:
  void create_values(const Columns& columns) {
    values_.resize(std::accumulate(columns.lengths.begin(), columns.lengths.end(), std::size_t{0}) * kLevelCount);
    auto output = values_.begin();
    for (std::int64_t level = 0; level < kLevelCount; ++level) {
      for (std::size_t index = 0; index < columns.starts.size(); ++index) {
        std::iota(output, output + columns.lengths[index], level * level_size_ + columns.starts[index]);
        output += columns.lengths[index];
      }
    }
  }

  void access_plainly(bool is_write, std::vector<double>& words, std::int64_t first_index) const {
    if (words.empty()) return;
    const int descriptor = ::open(kPath, is_write ? O_CREAT | O_WRONLY : O_RDONLY, 0644);
    for (std::int64_t index = 0; index < std::ssize(words); index += kPlainWriteWordCount) {
      const ssize_t size = 8 * std::min(kPlainWriteWordCount, std::ssize(words) - index);
      const off_t offset = 8 * (first_index + index);
      trial_.add_errors(size != (is_write ? ::pwrite(descriptor, &words[index], size, offset)
                                          : ::pread(descriptor, &words[index], size, offset)));
    }
    ::close(descriptor);
  }

  void access_file(bool is_write, std::vector<double>& values) {
    if (is_plain_) return access_plainly(is_write, values, 0);
    MPI_File file = MPI_FILE_NULL;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_File_open(MPI_COMM_WORLD, kPath, is_write ? MPI_MODE_CREATE | MPI_MODE_WRONLY : MPI_MODE_RDONLY, MPI_INFO_NULL,
                  &file);
    MPI_File_set_view(file, 0, MPI_DOUBLE, filetype_, "native", MPI_INFO_NULL);
    const int count = static_cast<int>(values.size());
    is_write ? MPI_File_write_all(file, values.data(), count, MPI_DOUBLE, MPI_STATUS_IGNORE)
             : MPI_File_read_all(file, values.data(), count, MPI_DOUBLE, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
  }

  Trial& trial_;
  int level_size_ = 0;
  bool is_plain_ = false;
  std::vector<double> values_;
  MPI_Datatype filetype_ = MPI_DATATYPE_NULL;
};

// A rank that has finished sleeps, so that it takes no core from a plain access.
double find_max_time_s(double time_s) {
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Iallreduce(MPI_IN_PLACE, &time_s, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD, &request);
  for (int is_done = 0; MPI_Test(&request, &is_done, MPI_STATUS_IGNORE), is_done == 0;) ::usleep(20'000);
  return time_s;
}

void record_median_time(Trial& trial, const std::function<void()>& prepare, const std::function<void()>& access) {
  std::vector<double> times_s;
  for (double total_s = 0; times_s.size() < kMinRunCount || total_s < trial.get_duration_s();) {
    prepare();
    MPI_Barrier(MPI_COMM_WORLD);
    const double start_s = get_time_s();
    access();
    times_s.push_back(find_max_time_s(get_time_s() - start_s));
    total_s += std::max(times_s.back(), trial.get_duration_s() / 10);
  }
  trial.record_metric("access_ms", 1e3 * compute_quantile(times_s, 0.5));
}

void run_file_write(Trial& trial) {
  FileField field(trial);
  record_median_time(
      trial, [&] { field.remove_file(); }, [&] { field.write_file(); });
  trial.add_errors(field.count_file_mismatches());
}

void run_file_read(Trial& trial) {
  FileField field(trial);
  field.write_file();
  std::vector<double> values;
  record_median_time(
      trial, [&] { values.assign(field.get_values().size(), -1); }, [&] { field.read_file(values); });
  trial.add_errors(values != field.get_values());
}

// Each rank writes BYTES in ranges of RANGE_BYTES to an open file. The ranks' ranges alternate, and a hole of the same
// size follows each.
void run_file_ranges(Trial& trial) {
  const int count = trial.parse_byte_count_as_words();
  const int range_count = std::max(1, trial.parse_byte_count_as_words());
  const auto write =
      trial.parse_choice({"collective", "independent"}) == "collective" ? MPI_File_write_at_all : MPI_File_write_at;
  trial.require_no_more_parameters();
  const MPI_Aint range_size = MPI_Aint{8} * range_count;
  MPI_Datatype range_type = MPI_DATATYPE_NULL, filetype = MPI_DATATYPE_NULL;
  MPI_Type_contiguous(range_count, MPI_DOUBLE, &range_type);
  MPI_Type_create_resized(range_type, 0, 2 * range_size * trial.get_rank_count(), &filetype);
  MPI_Type_commit(&filetype);
  MPI_File file = MPI_FILE_NULL;
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, kPath, MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL,
                &file);
  MPI_File_set_view(file, 2 * range_size * trial.get_rank(), MPI_DOUBLE, filetype, "native", MPI_INFO_NULL);
  std::vector<double> values(count), contents(count);
  std::iota(values.begin(), values.end(), trial.get_rank());
  trial.record_metric("mean_us", trial.measure_mean_us([&](const Step&) {
    write(file, 0, values.data(), count, MPI_DOUBLE, MPI_STATUS_IGNORE);
  }));
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_read_at(file, 0, contents.data(), count, MPI_DOUBLE, MPI_STATUS_IGNORE);
  trial.add_errors(contents != values);
  MPI_File_close(&file);
  for (MPI_Datatype* type : {&range_type, &filetype}) MPI_Type_free(type);
}

}  // namespace

CaseTable get_file_cases() {
  return {{"file_write", run_file_write}, {"file_read", run_file_read}, {"file_ranges", run_file_ranges}};
}

}  // namespace benchmarks
