// A blocking client of the PMI-1 text protocol, which srun --mpi=pmi2 and MPICH's launcher offer on PMI_FD.
#pragma once

#include <map>
#include <string>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/file_descriptor.h"
#include "base/placement.h"

namespace libra {

// Every method throws Error if the server refuses, closes the connection or does not answer by `deadline`.
class PmiClient {
 public:
  PmiClient(FileDescriptor socket, TimePoint deadline);

  // Other ranks can get the value after the next barrier. It has no white space.
  void put_value(const std::string& key, const std::string& value);
  std::string get_value(const std::string& key);
  // The same for any bytes, which take as many keys as they need.
  void put_bytes(const std::string& key, ByteView bytes);
  Bytes get_bytes(const std::string& key);
  // The value of MPI_APPNUM, or -1 if the server has none.
  int get_program_index();
  void wait_at_barrier() { run_command("barrier_in"); }
  void finalize() { run_command("finalize"); }

 private:
  std::map<std::string, std::string> run_command(const std::string& command, const std::string& arguments = "");
  std::string read_line(const std::string& command);

  FileDescriptor socket_;
  TimePoint deadline_;
  std::string store_name_;
};

// Parses PMI_process_mapping, a cyclic list of (first node, node count, ranks per node) such as "(vector,(0,2,4))".
// Throws Error unless each node gets consecutive ranks.
Placement parse_process_mapping(const std::string& mapping, int rank_count);

}  // namespace libra
