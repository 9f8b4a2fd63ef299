#include "bindings/glue/partitioned.h"

#include <climits>

#include "bindings/arguments.h"
#include "bindings/error_dispatch.h"
#include "bindings/glue/point_to_point.h"
#include "communicator/context.h"

namespace libra::bindings {
namespace {

// What all transfers of one persistent request share.
struct Channel final : RefCounted {
  bool is_send;
  RetainedBuffer buffer;
  int partition_count;
  Envelope envelope;           // with the program's tag; the peer may be MPI_PROC_NULL
  Ref<Request> setup_request;  // owns *data_tag
  const std::byte* data_tag;
};

class Transfer final : public Task {
 public:
  Transfer(Engine& engine, Ref<Channel> channel)
      : engine_(engine), channel_(std::move(channel)), is_ready_(channel_->is_send ? channel_->partition_count : 0) {}

  const Channel& get_channel() const { return *channel_; }

  void mark_ready(int index) {
    if (is_ready_[index]) throw_invalid_value(ErrorClass::kArgument, "partition", index, "is already ready");
    is_ready_[index] = true;
    if (++ready_count_ == is_ready_.size()) engine_.start_task(this);
  }

  // A send becomes a task of the engine with its last partition.
  void start() {
    if (is_ready_.empty()) engine_.start_task(this);
  }

  bool advance() override {
    const bool can_start =
        !message_ && ready_count_ == is_ready_.size() && (channel_->is_send || channel_->setup_request->is_complete());
    if (can_start) message_ = start_message();
    if (!message_ || !message_->is_complete()) return can_start;
    get_mutable_completion() = message_->get_completion();
    if (get_completion().source >= 0) get_mutable_completion().tag = channel_->envelope.tag;
    mark_complete();
    return true;
  }

  bool has_finished_receive() const override { return message_ && message_->has_finished_receive(); }

  Request* get_blocking_request() const override { return message_ ? message_.get() : channel_->setup_request.get(); }

  void collect_pending_operations(std::vector<PendingOperation>& operations) const override {
    if (message_) return message_->collect_pending_operations(operations);
    if (!channel_->is_send) return channel_->setup_request->collect_pending_operations(operations);
    // Only this rank can make the remaining partitions ready.
    const Envelope envelope{channel_->envelope.context, engine_.get_rank(), channel_->envelope.tag};
    operations.push_back({.is_send = true, .envelope = envelope, .byte_count = channel_->buffer.get_byte_count()});
  }

  void handle_stall(TimePoint now) override {
    if (message_ && !message_->is_complete()) message_->handle_stall(now);
  }

 private:
  Ref<Request> start_message() {
    Envelope envelope = channel_->envelope;
    if (envelope.peer == MPI_PROC_NULL) return create_completed_request(create_null_peer_completion());
    envelope.context += kPartitionDataContextOffset;
    envelope.signature = static_cast<std::uint32_t>(envelope.tag);
    std::memcpy(&envelope.tag, channel_->data_tag, sizeof envelope.tag);
    return channel_->is_send ? engine_.start_send(channel_->buffer, envelope, SendMode::kOverlapped)
                             : engine_.start_receive(channel_->buffer, envelope);
  }

  Engine& engine_;
  Ref<Channel> channel_;
  std::vector<bool> is_ready_;  // empty for a receive
  std::size_t ready_count_ = 0;
  Ref<Request> message_;
};

void start_setup(Engine& engine, Channel& channel) {
  static unsigned channel_count = 0;
  int data_tag = static_cast<int>(channel_count++ % INT_MAX);
  Bytes storage = pack_buffer(TypedBuffer::from_bytes(&data_tag, sizeof data_tag));
  const TypedBuffer buffer = TypedBuffer::from_bytes(storage.data(), std::ssize(storage));
  channel.data_tag = storage.data();
  Envelope envelope = channel.envelope;
  envelope.context += kPartitionSetupContextOffset;
  std::vector<Ref<Request>> requests;
  if (envelope.peer != MPI_PROC_NULL) {
    requests.push_back(channel.is_send ? engine.start_send(buffer, envelope, SendMode::kLibrary)
                                       : engine.start_receive(buffer, envelope));
  }
  channel.setup_request = join_requests(engine, std::move(requests), std::move(storage));
}

Ref<PersistentOperation> prepare_channel(bool is_send, TypedBuffer buffer, int partition_count, int rank, int tag,
                                         Communicator& communicator) {
  if (std::int64_t byte_count = 0; __builtin_mul_overflow(buffer.get_byte_count(), partition_count, &byte_count) ||
                                   __builtin_mul_overflow(buffer.count, partition_count, &buffer.count)) {
    throw_invalid_value(ErrorClass::kCount, "partitions", partition_count, "makes the byte count overflow");
  }
  const auto channel = make_ref<Channel>();
  channel->is_send = is_send;
  channel->buffer = buffer;
  channel->partition_count = partition_count;
  channel->envelope = rank == MPI_PROC_NULL ? Envelope{communicator.get_context(), rank, tag}
                                            : create_envelope(rank, tag, communicator);
  Engine& engine = communicator.get_engine();
  start_setup(engine, *channel);
  return create_persistent_operation([&engine, channel] {
    auto transfer = make_ref<Transfer>(engine, channel);
    transfer->start();
    return transfer;
  });
}

Transfer& get_transfer(const RequestEntry& entry, bool is_send, int index) {
  auto* transfer = dynamic_cast<Transfer*>(entry.request.get());
  if (transfer == nullptr || transfer->get_channel().is_send != is_send) {
    throw_error(ErrorClass::kRequest, "request is not an active partitioned {}", is_send ? "send" : "receive");
  }
  const int partition_count = transfer->get_channel().partition_count;
  if (index < 0 || index >= partition_count) {
    throw_error(ErrorClass::kArgument, "partition = {} is not an index of the {} partitions", index, partition_count);
  }
  return *transfer;
}

}  // namespace

Ref<PersistentOperation> prepare_partitioned_send(const TypedBuffer& partition, int partition_count, int destination,
                                                  int tag, Communicator& communicator) {
  return prepare_channel(true, partition, partition_count, destination, tag, communicator);
}

Ref<PersistentOperation> prepare_partitioned_receive(const TypedBuffer& partition, int partition_count, int source,
                                                     int tag, Communicator& communicator) {
  return prepare_channel(false, partition, partition_count, source, tag, communicator);
}

void mark_partition_ready(int index, const RequestEntry& entry) {
  run_on_communicator(entry.communicator.get(), [&] { get_transfer(entry, true, index).mark_ready(index); });
}

void mark_partition_range_ready(int first_index, int last_index, const RequestEntry& entry) {
  for (int index = first_index; index <= last_index; ++index) mark_partition_ready(index, entry);
}

void mark_partition_list_ready(std::span<const int> indices, const RequestEntry& entry) {
  for (const int index : indices) mark_partition_ready(index, entry);
}

bool test_partition_arrival(MPI_Request handle, int index) {
  if (handle == MPI_REQUEST_NULL) return true;
  const RequestEntry& entry = read_request(handle, "request");
  if (!entry.request) return true;
  run_on_communicator(entry.communicator.get(), [&] {
    Request* const transfer = &get_transfer(entry, false, index);
    get_runtime().get_engine().poll_requests({&transfer, 1});
  });
  return entry.request->is_complete();
}

}  // namespace libra::bindings
