// Times a collective whose data flow is described by a Pattern, from which the expected result follows.
#pragma once

#include <memory>

#include "common/buffer.h"
#include "trial.h"

namespace benchmarks {

enum class Flow { kFromRoot, kToRoot, kAmongAll, kAmongNeighbors };
enum class Combination { kConcatenation, kSum, kInclusivePrefix, kExclusivePrefix };

struct Pattern {
  Flow flow;
  Combination combination;
  // Whether a sender has a separate block for each receiver.
  bool is_personalized;
};

// The arguments of every collective. All blocks have `count` doubles; the arrays have one entry per peer.
struct Operands {
  double* send;
  double* receive;
  int count;
  int root;
  bool is_root;
  MPI_Comm comm;
  const int* counts;
  const int* offsets;
  const int* byte_offsets;
  const MPI_Aint* address_offsets;
  const MPI_Datatype* datatypes;
};

using Call = std::function<void()>;

// Binds arguments to the blocking, nonblocking or persistent form of a collective.
class CallBinder {
 public:
  explicit CallBinder(std::string_view form) : form_(form) {}

  template <typename Blocking, typename Nonblocking, typename Persistent, typename... Arguments>
  Call operator()(Blocking* blocking, Nonblocking* nonblocking, Persistent* persistent, Arguments... arguments) const {
    if (form_ == "blocking") return [=] { blocking(arguments...); };
    if (form_ == "nonblocking") {
      return [=] {
        MPI_Request request = MPI_REQUEST_NULL;
        nonblocking(arguments..., &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
      };
    }
    const auto request = std::make_shared<PersistentRequest>();
    persistent(arguments..., MPI_INFO_NULL, &request->handle);
    return [request] {
      MPI_Start(&request->handle);
      MPI_Wait(&request->handle, MPI_STATUS_IGNORE);
    };
  }

 private:
  struct PersistentRequest {
    ~PersistentRequest() { MPI_Request_free(&handle); }
    MPI_Request handle = MPI_REQUEST_NULL;
  };

  std::string_view form_;
};

using CallFactory = Call (*)(const CallBinder&, const Operands&);

// Parameters: BYTES_PER_BLOCK[:blocking|nonblocking|persistent].
void measure_collective(Trial& trial, const Pattern& pattern, CallFactory create_call);

}  // namespace benchmarks
