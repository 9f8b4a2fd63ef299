#include "io/coordinator.h"

#include <algorithm>
#include <deque>
#include <list>
#include <map>

#include "communicator/context.h"
#include "construction/agreement.h"
#include "io/background_tasks.h"
#include "io/message_tags.h"
#include "p2p/progress_request.h"

namespace libra::io {
namespace {

constexpr ContextId kServiceContext = kWorldContext + 1;

enum class RequestKind { kAdvance, kLockShared, kLockExclusive, kUnlock };

struct ServiceRequest {
  RequestKind kind = RequestKind::kAdvance;
  int reply_tag = 0;
  ContextId file_context = 0;
  std::int64_t epoch = 0;
  // The initial position of the epoch and the increment, a range to lock, or the id of a lock as the offset.
  ByteRange range;
};

struct RangeLock {
  ServiceRequest request;
  int world_rank = 0;
  std::int64_t id = 0;
  bool is_granted = false;

  bool conflicts_with(const RangeLock& other) const {
    const ByteRange left = request.range;
    const ByteRange right = other.request.range;
    return (request.kind == RequestKind::kLockExclusive || other.request.kind == RequestKind::kLockExclusive) &&
           left.offset - right.offset < right.size && right.offset - left.offset < left.size;
  }
};

struct SharedState {
  std::int64_t epoch = -1;
  std::int64_t position = 0;
  std::int64_t lock_count = 0;
  std::list<RangeLock> locks;  // in the order of arrival
};

// Serves all files of which this rank is rank 0. It names no pending operation, since no rank waits for one.
class CoordinatorService final : public Task {
 public:
  explicit CoordinatorService(Engine& engine) : engine_(engine) { post_receive(); }

  void add_file(ContextId context) { states_[context]; }
  // Returns whether that was the last file.
  bool remove_file(ContextId context) {
    states_.erase(context);
    if (!states_.empty()) return false;
    receive_->cancel();
    return true;
  }

  bool advance() override {
    while (!replies_.empty() && replies_.front().send->is_complete()) replies_.pop_front();
    if (!receive_->is_complete()) return false;
    if (states_.empty()) {
      if (replies_.empty()) mark_complete();
      return is_complete();
    }
    serve_request(request_, receive_->get_completion().source);
    post_receive();
    return true;
  }

 private:
  struct Reply {
    std::int64_t value = 0;
    Ref<Request> send;
  };

  void post_receive() {
    receive_ =
        engine_.start_receive(wrap_elements(&request_, 1), {kServiceContext, kAnySource, kCoordinatorRequestTag});
  }

  void send_reply(int world_rank, const ServiceRequest& request, std::int64_t value) {
    Reply& reply = replies_.emplace_back(Reply{value});
    try {
      reply.send = engine_.start_send(wrap_elements(&reply.value, 1), {kServiceContext, world_rank, request.reply_tag},
                                      SendMode::kLibrary);
    } catch (const Error&) {
      replies_.pop_back();
      throw;
    }
  }

  void serve_request(const ServiceRequest& request, int world_rank) {
    SharedState& state = states_.at(request.file_context);
    if (request.kind == RequestKind::kAdvance) {
      if (std::exchange(state.epoch, request.epoch) != request.epoch) state.position = request.range.offset;
      send_reply(world_rank, request, state.position);
      state.position += std::min(request.range.size, INT64_MAX - state.position);
    } else if (request.kind == RequestKind::kUnlock) {
      state.locks.remove_if([&](const RangeLock& lock) { return lock.id == request.range.offset; });
      for (auto lock = state.locks.begin(); lock != state.locks.end(); ++lock) grant_if_free(state, lock);
      send_reply(world_rank, request, 0);
    } else {
      grant_if_free(state, state.locks.insert(state.locks.end(), {request, world_rank, state.lock_count++}));
    }
  }

  void grant_if_free(SharedState& state, std::list<RangeLock>::iterator lock) {
    const auto is_conflict = [&](const RangeLock& earlier_lock) { return lock->conflicts_with(earlier_lock); };
    if (lock->is_granted || std::any_of(state.locks.begin(), lock, is_conflict)) return;
    lock->is_granted = true;
    send_reply(lock->world_rank, lock->request, lock->id);
  }

  Engine& engine_;
  std::map<ContextId, SharedState> states_;
  ServiceRequest request_;
  Ref<Request> receive_;
  std::deque<Reply> replies_;
};

// The service answers whatever its rank does, so the wait for it is no edge of the wait-for graph.
class ServiceCall final : public Task {
 public:
  ServiceCall(Engine& engine, int world_rank, const ServiceRequest& request)
      : request_(request), requester_(engine.get_packet_hub(), engine.get_packet_hub().peers.get_peer(world_rank)) {
    static int call_count = 0;
    request_.reply_tag = kFirstCoordinatorReplyTag + call_count;
    call_count = (call_count + 1) % kTagsPerRange;
    receive_ = engine.start_receive(wrap_elements(&result_, 1), {kServiceContext, world_rank, request_.reply_tag});
    send_ = engine.start_send(wrap_elements(&request_, 1), {kServiceContext, world_rank, kCoordinatorRequestTag},
                              SendMode::kLibrary);
  }

  std::int64_t get_result() const { return result_; }

  bool advance() override {
    send_->is_complete() && receive_->is_complete() ? mark_complete() : requester_.request_if_due();
    return is_complete();
  }

 private:
  ServiceRequest request_;
  ProgressRequester requester_;
  std::int64_t result_ = 0;
  Ref<Request> receive_;
  Ref<Request> send_;
};

Ref<CoordinatorService>& get_service() {
  static auto* const service = new Ref<CoordinatorService>;
  return *service;
}

bool is_server(const Communicator& communicator) { return communicator.get_rank() == 0 && communicator.get_size() > 1; }

std::int64_t call_service(const Communicator& communicator, ServiceRequest request) {
  Engine& engine = communicator.get_engine();
  request.file_context = communicator.get_context();
  const auto call = make_ref<ServiceCall>(engine, communicator.get_group().get_world_rank(0), request);
  engine.start_task(call);
  finish_request(engine, *call);
  return call->get_result();
}

}  // namespace

Coordinator::Coordinator(Communicator& communicator) : communicator_(communicator) {
  if (!is_server(communicator)) return;
  Ref<CoordinatorService>& service = get_service();
  const bool is_new = !service;
  if (is_new) service = make_ref<CoordinatorService>(communicator.get_engine());
  service->add_file(communicator.get_context());
  if (is_new) start_background_task(communicator.get_engine(), service, BackgroundRole::kService);
}

void Coordinator::stop() {
  if (is_server(communicator_) && get_service()->remove_file(communicator_.get_context())) get_service() = {};
}

std::int64_t Coordinator::advance_shared_position(std::int64_t byte_count) {
  if (communicator_.get_size() == 1) {
    return std::exchange(initial_position_, initial_position_ + std::min(byte_count, INT64_MAX - initial_position_));
  }
  return call_service(communicator_, {.epoch = epoch_, .range = {initial_position_, byte_count}});
}

std::int64_t Coordinator::lock_range(ByteRange range, bool is_exclusive) {
  const RequestKind kind = is_exclusive ? RequestKind::kLockExclusive : RequestKind::kLockShared;
  return call_service(communicator_, {.kind = kind, .range = range});
}

void Coordinator::unlock_range(std::int64_t lock_id) {
  call_service(communicator_, {.kind = RequestKind::kUnlock, .range = {lock_id, 0}});
}

}  // namespace libra::io
