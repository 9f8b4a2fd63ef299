// Each rank writes every kind of output to the working directory, and never flushes.
//
//   model STEP_COUNT SAVE_INTERVAL DELAY_MS [STEP PATH]   runs, and waits after STEP for as long as PATH exists
//   model FILE                                            prints the values of a NetCDF file
//
// A restarted run appends to its files and updates what they hold, so a missing or a repeated step shows.
#include <fcntl.h>
#include <mpix.h>
#include <netcdf.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <string>

extern "C" void open_units(int rank, int is_resumed);
extern "C" void write_units(int step, int value);

namespace {

constexpr std::size_t kRecordLength = 256;
using Record = std::array<int, kRecordLength>;

int rank = 0;

void check_success(bool is_success, const std::string& operation) {
  if (is_success) return;
  std::fprintf(stderr, "WRONG: rank %d cannot %s\n", rank, operation.c_str());
  std::exit(3);
}

void check_status(int status) { check_success(status == NC_NOERR, std::string("use NetCDF: ") + nc_strerror(status)); }

std::string format_path(const std::string& name) { return "rank" + std::to_string(rank) + "-" + name; }

class Dataset {
 public:
  // `chunk_length` records share a compressed chunk, unless it is 0.
  Dataset(const std::string& path, int format, bool exists, std::size_t chunk_length = 0) {
    if (exists) {
      check_status(nc_open(path.c_str(), format < 0 ? NC_NOWRITE : NC_WRITE, &id_));
    } else {
      create_file(path, format, chunk_length);
    }
    if (chunk_length > 0) check_status(nc_set_var_chunk_cache(id_, 0, 2 * chunk_length * sizeof(Record), 3, 0));
  }
  Dataset(const Dataset&) = delete;
  Dataset& operator=(const Dataset&) = delete;
  ~Dataset() { check_status(nc_close(id_)); }

  std::size_t count_records() const {
    std::size_t count = 0;
    check_status(nc_inq_dimlen(id_, 0, &count));
    return count;
  }

  Record read_record(std::size_t index) const {
    Record record{};
    const std::array<std::size_t, 2> start{index, 0}, counts{1, kRecordLength};
    if (index < count_records()) check_status(nc_get_vara_int(id_, 0, start.data(), counts.data(), record.data()));
    return record;
  }

  void add_to_record(std::size_t index, int value) const {
    Record record = read_record(index);
    for (std::size_t column = 0; column < kRecordLength; ++column) record[column] += value ^ static_cast<int>(column);
    const std::array<std::size_t, 2> start{index, 0}, counts{1, kRecordLength};
    check_status(nc_put_vara_int(id_, 0, start.data(), counts.data(), record.data()));
  }

  void append_record(int value) const { add_to_record(count_records(), value); }

 private:
  void create_file(const std::string& path, int format, std::size_t chunk_length) {
    std::array<int, 2> dimensions{};
    int variable = 0;
    check_status(nc_create(path.c_str(), format, &id_));
    check_status(nc_def_dim(id_, "time", NC_UNLIMITED, dimensions.data()));
    check_status(nc_def_dim(id_, "x", kRecordLength, &dimensions[1]));
    check_status(nc_def_var(id_, "values", NC_INT, 2, dimensions.data(), &variable));
    if (chunk_length > 0) {
      const std::array chunk_lengths{chunk_length, kRecordLength};
      check_status(nc_def_var_chunking(id_, variable, NC_CHUNKED, chunk_lengths.data()));
      check_status(nc_def_var_deflate(id_, variable, 0, 1, 1));
    }
    check_status(nc_enddef(id_));
  }

  int id_ = 0;
};

int* map_counters(const std::string& path) {
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
  check_success(descriptor >= 0 && ::ftruncate(descriptor, sizeof(Record)) == 0, "create " + path);
  void* address = ::mmap(nullptr, sizeof(Record), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  check_success(address != MAP_FAILED && ::close(descriptor) == 0, "map " + path);
  return static_cast<int*>(address);
}

class Output {
 public:
  explicit Output(bool is_resumed)
      : classic_(format_path("classic.nc"), NC_64BIT_OFFSET, is_resumed),
        updated_(format_path("updated.nc"), NC_64BIT_OFFSET, is_resumed),
        enhanced_(format_path("enhanced.nc"), NC_NETCDF4, is_resumed),
        compressed_(format_path("compressed.nc"), NC_NETCDF4, is_resumed, 7),
        updated_stream_(std::fopen(format_path("updated-stream").c_str(), is_resumed ? "r+" : "w+")),
        appended_stream_(std::fopen(format_path("appended-stream").c_str(), "a")),
        cpp_stream_(format_path("cpp-stream"), std::ios::app),
        counters_(map_counters(format_path("mapping"))) {
    check_success(updated_stream_ != nullptr && appended_stream_ != nullptr && cpp_stream_, "open a stream");
    open_units(rank, is_resumed);
  }

  void write_step(int step, int value) {
    write_units(step, value);
    for (const Dataset* dataset : {&classic_, &enhanced_, &compressed_}) dataset->append_record(value);
    updated_.add_to_record((step - 1) % 4, value);
    Dataset(format_path("reopened.nc"), NC_NETCDF4, step > 1).append_record(value);
    update_stream(value);
    std::fprintf(appended_stream_, "%d %d\n", step, value);
    cpp_stream_ << step << ' ' << value << '\n';
    std::ofstream(format_path("reopened-log"), std::ios::app) << step << ' ' << value << '\n';
    counters_[step % kRecordLength] += value;
    replace_restart_file(step, value);
    // A full buffer ends inside such a line every few steps.
    std::printf("rank %d step %d value %0900d\n", rank, step, value);
  }

 private:
  void update_stream(int value) const {
    int total = 0;
    std::rewind(updated_stream_);
    total = std::fread(&total, sizeof total, 1, updated_stream_) == 1 ? total + value : value;
    std::rewind(updated_stream_);
    std::fwrite(&total, sizeof total, 1, updated_stream_);
  }

  static void replace_restart_file(int step, int value) {
    const std::string previous_path = format_path("restart" + std::to_string(step - 1));
    int total = 0;
    check_success(step == 1 || std::ifstream(previous_path) >> total, "read " + previous_path);
    std::ofstream(format_path("temporary")) << total + value;
    const std::string path = format_path("restart" + std::to_string(step));
    check_success(std::rename(format_path("temporary").c_str(), path.c_str()) == 0, "rename to " + path);
    std::remove(previous_path.c_str());
  }

  Dataset classic_, updated_, enhanced_, compressed_;
  std::FILE* updated_stream_;
  std::FILE* appended_stream_;
  std::ofstream cpp_stream_;
  int* counters_;
};

int print_dataset(const std::string& path) {
  const Dataset dataset(path, -1, true);
  for (std::size_t index = 0; index < dataset.count_records(); ++index) {
    for (const int value : dataset.read_record(index)) std::printf("%d ", value);
    std::printf("\n");
  }
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc == 2) return print_dataset(argv[1]);
  const int step_count = std::atoi(argv[1]), save_interval = std::atoi(argv[2]), delay_ms = std::atoi(argv[3]);
  int found = 0;
  std::int64_t step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int value = rank + 1;
  MPIX_Checkpoint_register("value", &value, sizeof value);
  MPIX_Checkpoint_restore(&step, &found);
  Output output(found != 0);
  MPI_Request request = MPI_REQUEST_NULL;
  while (step < step_count) {
    int sum = 0;
    MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    value = (31 * value + sum) % 10007;
    output.write_step(static_cast<int>(++step), value);
    ::usleep(1000 * delay_ms);
    // Both kinds of save take turns.
    if (step % save_interval == 0) MPI_Wait(&request, MPI_STATUS_IGNORE);
    if (step % (2 * save_interval) == save_interval) MPIX_Checkpoint_isave(step, &request);
    if (step % (2 * save_interval) == 0) MPIX_Checkpoint_save(step);
    while (argc > 5 && step == std::atoi(argv[4]) && ::access(argv[5], F_OK) == 0) ::usleep(10'000);
  }
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  return MPI_Finalize();
}
