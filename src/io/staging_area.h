// The node's shared memory for collective writes. A rank packs its messages of a batch into its own slab and need not
// run again until the next batch. After a reduction, one collector per window reads them there: the aggregator if that
// is on this node, and otherwise a rank that forwards them together.
//
// A rank has two slabs, so it fills one while the collectors read the other. They serve one transfer at a time. What
// finds no space in a slab travels as the rank's own messages. The pages stay allocated for the next transfer.
//
// Memory: up to 8 MiB per rank, and 256 MiB per node of up to 2,048 ranks; about half of it is used.
#pragma once

#include <memory>

#include "io/window_batch.h"
#include "transport/node_segment.h"

namespace libra::io {

class StagingArea {
 public:
  // Returns null if the area cannot be mapped.
  static std::unique_ptr<StagingArea> try_create(Communicator& communicator);

  StagingArea(Communicator& communicator, std::byte* slabs);
  StagingArea(const StagingArea&) = delete;
  // Every rank has finished all batches.
  ~StagingArea();

  // The bytes of data whose messages usually fit a slab.
  std::int64_t get_data_capacity() const { return slab_size_ / 2; }

  // Call it once for each batch, before the reduction. With `is_enabled` it moves the first parts of `batch` into the
  // next slab.
  void stage_parts(const Transfer& transfer, WindowBatch& batch, bool is_enabled);
  // After the reduction, it lists the node's messages for the windows that this rank collects.
  void collect_messages(WindowBatch& batch) const;

 private:
  struct SlabHeader;

  SlabHeader& get_slab(int world_rank, int slab_index) const;
  bool is_collector(int aggregator_index, int aggregator_rank) const;

  Communicator& communicator_;
  const NodeSegment& segment_;
  std::byte* const slabs_;
  const std::int64_t slab_size_;
  int slab_index_ = 0;  // of the latest batch
  bool owns_slabs_ = false;
};

// The number of the communicator's ranks on this node.
int count_node_members(Communicator& communicator);

}  // namespace libra::io
