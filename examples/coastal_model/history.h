// The file of --output, with one record for step 0 and for every multiple of --output-interval. A record is written
// while the model computes. Every member function is collective, and an error of a write ends the job.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <vector>

#include "options.h"
#include "tracers.h"

namespace coastal {

class History {
 public:
  // A restarted run keeps the records up to its `step`. Throws a UsageError if the file cannot be opened or lacks them.
  History(const Options& options, const Block& block, std::int64_t step, bool is_restart);
  History(const History&) = delete;
  History& operator=(const History&) = delete;
  ~History();

  // Waits for the previous record, and copies the tracers.
  void start_record(const Tracers& tracers, double model_time_s, std::int64_t step);
  // The header counts a record only after this.
  void finish_record();

 private:
  void open_file(bool is_restart);
  bool has_earlier_records() const;
  void write_on_root(MPI_Offset offset, const void* data, int byte_count) const;
  MPI_Offset get_record_offset(std::int64_t index) const;

  const Options& options_;
  std::int64_t record_count_;
  const std::string header_;
  MPI_File file_ = MPI_FILE_NULL;
  MPI_Datatype row_type_ = MPI_DATATYPE_NULL;
  MPI_Datatype block_type_ = MPI_DATATYPE_NULL;
  std::vector<std::uint64_t> snapshot_;  // In the order and the byte order of the file.
  MPI_Request request_ = MPI_REQUEST_NULL;
};

}  // namespace coastal
