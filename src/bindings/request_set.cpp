#include "bindings/request_set.h"

#include <algorithm>

namespace libra::bindings {
namespace {

class CompletedRequest final : public Request {
 public:
  explicit CompletedRequest(Completion completion) {
    get_mutable_completion() = std::move(completion);
    mark_complete();
  }
};

class RequestSet final : public Task {
 public:
  RequestSet(std::vector<Ref<Request>> parts, Bytes storage) : parts_(std::move(parts)), storage_(std::move(storage)) {}

  bool advance() override {
    while (completed_count_ < parts_.size() && parts_[completed_count_]->is_complete()) ++completed_count_;
    if (completed_count_ < parts_.size()) return false;
    if (!parts_.empty()) get_mutable_completion() = parts_.front()->get_completion();
    mark_complete();
    return true;
  }

  bool has_finished_receive() const override {
    return std::ranges::any_of(parts_, [](const Ref<Request>& part) { return part->has_finished_receive(); });
  }

  Request* get_blocking_request() const override { return parts_[completed_count_].get(); }

  void collect_pending_operations(std::vector<PendingOperation>& operations) const override {
    for (const Ref<Request>& part : parts_) {
      if (!part->is_complete()) part->collect_pending_operations(operations);
    }
  }

  void handle_stall(TimePoint now) override {
    for (const Ref<Request>& part : parts_) {
      if (!part->is_complete()) part->handle_stall(now);
    }
  }

 private:
  std::vector<Ref<Request>> parts_;
  Bytes storage_;
  std::size_t completed_count_ = 0;
};

}  // namespace

Ref<Request> create_completed_request(Completion completion) {
  return make_ref<CompletedRequest>(std::move(completion));
}

Ref<Request> join_requests(Engine& engine, std::vector<Ref<Request>> parts, Bytes storage) {
  auto set = make_ref<RequestSet>(std::move(parts), std::move(storage));
  engine.start_task(set);
  return set;
}

}  // namespace libra::bindings
