#include "agent/checkpoint_service.h"

#include <csignal>
#include <filesystem>
#include <thread>

#include "agent/checkpoint_attempt.h"
#include "agent/memory_reserve.h"
#include "storage/directory_lock.h"

namespace libra {
namespace {

// Ranks may change their working directory, and get paths below this one.
std::string make_absolute_path(const std::string& directory) {
  const std::filesystem::path path = std::filesystem::absolute(directory);
  return path.has_filename() ? path : path.parent_path();
}

}  // namespace

class CheckpointService::Implementation {
 public:
  Implementation(EventLoop& control_loop, const std::string& directory, StartMode mode, Handlers handlers)
      : control_loop_(control_loop),
        directory_(make_absolute_path(directory)),
        mode_(mode),
        handlers_(std::move(handlers)),
        thread_([this] { run_storage_thread(); }) {}

  ~Implementation() {
    storage_loop_.post([this] { storage_loop_.stop(); });
    thread_.join();
  }

  void prepare_attempt(LinkSetConfig links, const Placement& placement) {
    links.channel.plane = Plane::kStorage;
    const storage::NodeOptions options{directory_,       mode_,    links.channel.job_id, links.channel.epoch,
                                       links.node_index, placement};
    attempt_lifetime_ = std::make_shared<bool>();
    linked_nodes_.clear();
    storage_loop_.post([this, links = std::move(links), options, handlers = create_attempt_handlers()] {
      attempt_.reset();
      is_recovering_ = true;
      attempt_.emplace(storage_loop_, links, options, memory_, staging_files_, lock_directory(options), handlers);
      // Only now, so that the reserve gets the pages of an interrupted save's files. The ranks would get those first.
      if (is_recovering_) reserve_memory(options.placement.get_local_rank_count(options.node_index));
    });
  }

  void record_confirmed_checkpoint(const CheckpointSummary& checkpoint, int local_rank_count) {
    storage_loop_.post([this, checkpoint, local_rank_count] {
      memory_.confirmed_version = std::max(memory_.confirmed_version, checkpoint.version);
      if (attempt_) return;
      median_shard_size_ = checkpoint.median_shard_size;
      reserve_memory(local_rank_count);
      allocate_staging_files(local_rank_count);
    });
  }

  void end_attempt() {
    attempt_lifetime_.reset();
    post_to_attempt([](CheckpointAttempt& attempt) { attempt.stop(); });
  }

  void post_to_attempt(std::function<void(CheckpointAttempt&)> task) {
    storage_loop_.post([this, task = std::move(task)] {
      if (attempt_) task(*attempt_);
    });
  }

  const std::set<int>& get_linked_nodes() const { return linked_nodes_; }

 private:
  // With SIGXFSZ blocked, a file size limit fails the write instead of killing the agent.
  void run_storage_thread() {
    sigset_t all_signals;
    ::sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, nullptr);
    try {
      storage_loop_.run();
    } catch (const std::exception&) {
      control_loop_.post([exception = std::current_exception()] { std::rethrow_exception(exception); });
    }
    attempt_.reset();
  }

  void reserve_memory(int local_rank_count) {
    if (memory_reserve_ && memory_reserve_->is_release_started()) memory_reserve_.reset();
    if (!memory_reserve_ && median_shard_size_ > 0) memory_reserve_.emplace(local_rank_count * median_shard_size_);
  }

  // One chunk per task, so that it delays neither an attempt nor the agent's exit.
  void allocate_staging_files(int file_count) {
    if (attempt_ || !staging_files_.allocate_next_chunk(file_count, median_shard_size_)) return;
    storage_loop_.post([this, file_count] { allocate_staging_files(file_count); });
  }

  storage::Outcome lock_directory(const storage::NodeOptions& options) {
    const std::string node_directory = storage::join_path(directory_, storage::format_node_name(options.node_index));
    return storage::capture_failure([&] {
      lock_.emplace(node_directory, options.job_id);
      if (options.epoch <= 1) lock_->check_is_exclusive();
    });
  }

  // The handlers run on the storage thread and forward to the control thread, where they are dropped if the attempt
  // has ended by then.
  CheckpointAttempt::Handlers create_attempt_handlers() {
    const auto post = [this, lifetime = std::weak_ptr(attempt_lifetime_)](std::function<void()> task) {
      control_loop_.post([lifetime, task = std::move(task)] {
        if (!lifetime.expired()) task();
      });
    };
    return {
        .on_prepared =
            [this, post](const AttemptPreparation& preparation) {
              is_recovering_ = false;
              if (memory_reserve_) memory_reserve_->start_release();
              if (preparation.checkpoint) median_shard_size_ = preparation.checkpoint->median_shard_size;
              post([this, preparation] { handlers_.on_prepared(preparation); });
            },
        .on_reply =
            [this, post](int local_index, ControlMessage message) {
              post([this, local_index, reply = std::make_shared<ControlMessage>(std::move(message))] {
                handlers_.on_reply(local_index, *reply);
              });
            },
        .on_confirmed =
            [this, post](const CheckpointSummary& summary) {
              median_shard_size_ = summary.median_shard_size;
              post([this, summary] { handlers_.on_confirmed(summary); });
            },
        .on_linked = [this, post](int node_index) { post([this, node_index] { linked_nodes_.insert(node_index); }); }};
  }

  EventLoop& control_loop_;
  const std::string directory_;
  const StartMode mode_;
  EventLoop storage_loop_;

  // Used by the control thread only.
  Handlers handlers_;
  std::shared_ptr<bool> attempt_lifetime_;
  std::set<int> linked_nodes_;

  // Used by the storage thread only.
  storage::JobMemory memory_;
  std::uint64_t median_shard_size_ = 0;  // of the last checkpoint that this agent knows
  bool is_recovering_ = false;
  StagingFiles staging_files_;
  std::optional<MemoryReserve> memory_reserve_;
  std::optional<storage::DirectoryLock> lock_;
  std::optional<CheckpointAttempt> attempt_;

  std::thread thread_;
};

CheckpointService::CheckpointService(EventLoop& control_loop, const std::string& directory, StartMode mode,
                                     Handlers handlers)
    : implementation_(std::make_unique<Implementation>(control_loop, directory, mode, std::move(handlers))) {}

CheckpointService::~CheckpointService() = default;

void CheckpointService::prepare_attempt(LinkSetConfig links, const Placement& placement) {
  implementation_->prepare_attempt(std::move(links), placement);
}

void CheckpointService::record_confirmed_checkpoint(const CheckpointSummary& checkpoint, int local_rank_count) {
  implementation_->record_confirmed_checkpoint(checkpoint, local_rank_count);
}

void CheckpointService::handle_rank_message(int local_index, ControlMessage message) {
  implementation_->post_to_attempt(
      [local_index, request = std::make_shared<ControlMessage>(std::move(message))](CheckpointAttempt& attempt) {
        attempt.handle_rank_message(local_index, std::move(*request));
      });
}

void CheckpointService::end_attempt() { implementation_->end_attempt(); }

void CheckpointService::handle_job_success() {
  implementation_->post_to_attempt([](CheckpointAttempt& attempt) { attempt.apply_pending_discards(); });
}

const std::set<int>& CheckpointService::get_linked_nodes() const { return implementation_->get_linked_nodes(); }

}  // namespace libra
