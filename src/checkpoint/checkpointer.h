// The checkpoint calls of one rank. All but register_region and get_directory are collective over the world
// communicator, and have the same outcome on every rank.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "communicator/communicator.h"
#include "p2p/engine.h"

namespace libra {

// Requests that the program has not completed with a Wait or Test call. Whether the library has finished them is a
// matter of timing, and a restart loses their results either way.
struct OpenRequestCounts {
  int collective_count = 0;
  int finished_receive_count = 0;
  // Receives with an unreported message that was sent after the save. The save holds none of its bytes.
  int later_receive_count = 0;
  int finished_later_receive_count = 0;
  // The unreported error of a nonblocking file access.
  std::optional<Error> file_error;
};

class Checkpointer {
 public:
  // Does nothing if the job has no checkpoint directory. Otherwise it asks the agent, and no other rank, for the
  // checkpoint of this attempt, and applies the mapping placement recorded in it.
  Checkpointer(Engine& engine, Communicator& world);
  ~Checkpointer();

  // Tells the agent that the program saves itself, which ends its images. Call it first for a save or a restore.
  void begin_call();

  // Adds a region to later saves and restores, or replaces the region that has this name.
  void register_region(const std::string& name, void* buffer, std::int64_t byte_count);
  // Whether the program has made any checkpoint call.
  bool has_been_called() const;
  bool overlaps_region(ByteView buffer) const;
  // The absolute path of this rank's own files. The first call creates it with the files of the checkpoint.
  std::string get_directory();

  // Call the first before each save and the second before each restore, without the library lock.
  void flush_output();
  void flush_interpreter_files();
  // Returns once the save is confirmed.
  void save(std::int64_t step, const OpenRequestCounts& open_requests);
  // Returns once the regions and files are copied. The request completes with the confirmation or with an error.
  // If the program does not get that error from the request, the next save, start_save or finish_saves throws it.
  Ref<Request> start_save(std::int64_t step, const OpenRequestCounts& open_requests);
  // Returns the step of the latest confirmed checkpoint, or nothing if there is none.
  std::optional<std::int64_t> restore();

  // Waits until no save is pending. The collective calls do so themselves.
  void wait_for_pending_save();
  // MPI_Finalize calls it first.
  void finish_saves();

 private:
  class Implementation;

  Engine& engine_;
  Communicator& world_;
  // In a job that may take images it is null until the first call, so that an image holds nothing of its attempt.
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace libra
