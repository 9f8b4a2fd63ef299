#include "agent/checkpoints/checkpoint_service.h"

#include <atomic>
#include <csignal>
#include <filesystem>
#include <thread>

#include "agent/checkpoints/archive_thread.h"
#include "agent/checkpoints/checkpoint_attempt.h"
#include "agent/checkpoints/early_recovery_service.h"
#include "agent/health/stall_meter.h"
#include "agent/resources/descriptor_budget.h"
#include "agent/resources/host_sharing.h"
#include "agent/resources/memory_reserve.h"
#include "storage/directory_lock.h"
#include "storage/directory_owner.h"
#include "storage/directory_prober.h"
#include "storage/overflow_directory.h"
#include "storage/posix_disk.h"
#include "storage/space_reserve.h"

namespace libra {
namespace {

constexpr int kStallObservationsPerTimeout = 32;
constexpr Duration kFinalCopyObservationInterval = std::chrono::milliseconds(100);
// For the messages that tell the other nodes the result of the final copy, or for reading it from the archive.
constexpr Duration kReleaseTimeout = std::chrono::seconds(2);

// Ranks may change their working directory, and get paths below this one.
std::string make_absolute_path(const std::string& directory) {
  const std::filesystem::path path = std::filesystem::absolute(directory);
  return path.has_filename() ? path : path.parent_path();
}

Duration select_observation_interval(const JobDescription& job) {
  if (job.storage_timeout_s == 0) return std::chrono::hours(1);
  return convert_to_duration(job.storage_timeout_s) / kStallObservationsPerTimeout;
}

// The time in which the nodes must complete a round of the final copy. After a failure one of them is probably gone.
Duration select_round_timeout(const JobDescription& job, bool has_attempt_failed) {
  const double failure_timeout_s = std::max(job.failure_timeout_s, JobDescription().failure_timeout_s);
  if (has_attempt_failed)
    return convert_to_duration(job.failure_timeout_s > 0 ? job.failure_timeout_s : failure_timeout_s);
  return job.storage_timeout_s > 0 ? convert_to_duration(std::max(job.storage_timeout_s, failure_timeout_s))
                                   : Duration::max();
}

}  // namespace

class CheckpointService::Implementation {
 public:
  Implementation(EventLoop& control_loop, const JobDescription& job)
      : control_loop_(control_loop),
        job_(job),
        directory_(make_absolute_path(job.checkpoint_directory)),
        stall_meter_(control_loop, storage_loop_, select_observation_interval(job)),
        disk_([this] { stall_meter_.record_progress(); }),
        archive_thread_(storage_loop_, convert_to_duration(job.storage_timeout_s)),
        thread_([this] { run_storage_thread(); }) {}

  ~Implementation() {
    storage_loop_.post([this] { storage_loop_.stop(); });
    thread_.join();
  }

  void prepare_attempt(const Roster& roster, LinkSetConfig links, const StorageHandlers& handlers) {
    links.channel.plane = Plane::kStorage;
    CheckpointAttempt::Options options{
        {.directory = directory_,
         .mode = job_.start_mode,
         .job_id = roster.job_id,
         .epoch = roster.epoch,
         .node_index = links.node_index,
         .placement = roster.placement,
         .redundancy = job_.checkpoint_redundancy,
         .command = job_.command,
         .node_number = roster.node_numbers[links.node_index],
         .archive_directory = job_.archive_directory,
         .rollback = job_.rollback,
         .resume_evidence = roster.resume_evidence,
         .argument_paths = job_.argument_paths},
        std::move(links),
        {job_.max_restarts > 0, roster.epoch == 1, roster.placement.get_node_count(), roster.spare_count,
         job_.should_restart_on_survivors},
        &archive_thread_,
        {[this, node_numbers = roster.node_numbers](int node_number) {
           return std::ranges::binary_search(node_numbers, node_number) || probe_lost_directory(node_number);
         },
         std::bind_front(&Implementation::check_adopted_directory, this, roster.epoch <= 1),
         [this] { return lock_ && lock_->is_conclusive(); }}};
    options.memory_share = static_cast<double>(roster.placement.get_local_rank_count(options.node.node_index)) /
                           compute_host_sharing(roster, roster.placement, options.node.node_index).rank_count;
    options.node.max_unsynced_file_count =
        count_affordable_shard_files(job_, roster.placement.get_local_rank_count(options.node.node_index));
    options.get_busy_percent = [this] { return busy_percent_.load(); };
    options.captures = capture_thread_.start_attempt(options.memory_share, roster.move.has_value());
    options.has_several_hosts = !job_.is_on_one_host && job_.get_slot_count() > 1;
    if (roster.move) {
      options.is_move = options.node.trusts_stored_files = true;
      options.node.logical_placement = roster.move->logical_nodes.value_or(job_.placement);
      options.node.continued_generations = roster.move->continued_generations;
    }
    has_attempt_failed_ = false;
    attempt_lifetime_ = std::make_shared<bool>();
    storage_loop_.post([this, options = std::move(options), version = roster.checkpoint.version,
                        handlers = forward_handlers(handlers)] {
      archive_thread_.cancel_tasks();
      attempt_.reset();
      is_recovering_ = true;
      storage::remove_unused_overflow_directories();
      cache_.confirmed_version = std::max(cache_.confirmed_version, version);
      attempt_.emplace(storage_loop_, disk_, options, cache_, staging_files_, lock_directory(options.node), handlers);
      // Only now, so that the reserve gets the pages of an interrupted save's files. The ranks would get those first.
      if (is_recovering_ && !options.is_move)
        reserve_memory(options.node.placement.get_local_rank_count(options.node.node_index));
    });
  }

  void handle_members(const Roster& roster, const std::vector<Member>& spares, const Member& self, int slot,
                      Listener& listener) {
    std::vector<Member> members = roster.nodes;
    members.insert(members.end(), spares.begin(), spares.end());
    const auto index = static_cast<int>(std::ranges::find(members, self) - members.begin());
    const bool is_node = index < std::ssize(roster.nodes);
    LinkSetConfig links{&listener, {Plane::kEarlyRecovery, roster.job_id, roster.epoch}, index};
    for (const Member& member : members) links.node_addresses.push_back(resolve_address(member.address));
    const storage::NodeOptions options{.directory = directory_,
                                       .node_index = index,
                                       .placement = roster.placement,
                                       .redundancy = job_.checkpoint_redundancy,
                                       .node_number = is_node ? roster.node_numbers[index] : slot};
    const std::string early_directory =
        format_text("{}/{}/early-shards/{:x}", directory_, storage::format_node_name(slot), self.incarnation);
    storage_loop_.post([this, options, links, is_node, early_directory] {
      early_recovery_.reset();
      if (!is_node) drop_early_shards();
      cache_.early_directory = early_directory;
      if (links.node_index == std::ssize(links.node_addresses)) return;
      early_recovery_.emplace(storage_loop_, disk_, options, links, cache_, [this, is_node] {
        return is_node && attempt_ ? attempt_->get_checkpoint() : std::nullopt;
      });
    });
  }

  void handle_loss_prediction(const LossPrediction& prediction) {
    storage_loop_.post([this, prediction] {
      if (!early_recovery_) return;
      may_have_early_shards_ = true;
      early_recovery_->handle_suspicion({prediction.node_indices, prediction.first_rank, prediction.end_rank});
    });
  }

  void prepare_for_checkpoint(const CheckpointSummary& checkpoint) {
    storage_loop_.post([this, checkpoint] {
      median_shard_size_ = checkpoint.median_shard_size;
      if (attempt_) return;
      const int local_rank_count = job_.placement.get_rank_count() / job_.placement.get_node_count();
      reserve_memory(local_rank_count);
      if (!checkpoint.image_nodes) allocate_staging_files(local_rank_count);
    });
  }

  void recover_output(OutputRecovery::Handler handler, OutputRecovery::Sections moved_sections) {
    post_to_attempt([handler = forward_handler(std::move(handler)), sections = std::move(moved_sections)](
                        CheckpointAttempt& attempt) { attempt.recover_output(handler, sections); });
  }

  void take_captured_output(std::function<void(std::vector<CapturedOutput>)> handler) {
    post_to_attempt([handler = forward_handler(std::move(handler))](CheckpointAttempt& attempt) {
      handler(attempt.take_captured_output());
    });
  }

  CaptureThread& get_capture_thread() { return capture_thread_; }

  void save_image(CapturedImage image, std::function<void(const storage::Outcome&)> handler) {
    post_to_attempt([image = std::make_shared<CapturedImage>(std::move(image)),
                     handler = forward_handler(std::move(handler))](CheckpointAttempt& attempt) {
      attempt.save_image(std::move(*image), handler);
    });
  }

  void end_attempt() {
    capture_thread_.end_attempt();
    attempt_lifetime_.reset();
    post_to_attempt([this](CheckpointAttempt& attempt) {
      attempt.stop();
      if (!attempt.get_finisher().is_archiving()) archive_thread_.cancel_tasks();
    });
  }

  void set_busy_percent(int busy_percent) { busy_percent_ = busy_percent; }
  void handle_attempt_failure() { has_attempt_failed_ = true; }

  std::optional<std::string> archive_last_checkpoint(bool has_job_succeeded,
                                                     const std::function<bool()>& is_cancelled) {
    // A job that has succeeded after the failure of this node's attempt has gone on without this node.
    if (job_.archive_directory.empty() || (has_job_succeeded && has_attempt_failed_)) return std::nullopt;
    Duration timeout = select_round_timeout(job_, has_attempt_failed_);
    Duration silence{};
    std::string error_text = format_text("not every node has answered for {:g} s", convert_to_seconds(timeout));
    bool has_result = false;
    bool is_released = false;
    attempt_lifetime_ = std::make_shared<bool>();
    const FinalCopyHandlers handlers{forward_handler(std::function([&] { silence = {}; })),
                                     forward_handler(std::function([&](const std::string& text) {
                                       error_text = text;
                                       has_result = true;
                                       timeout = kReleaseTimeout;
                                     })),
                                     forward_handler(std::function([&] { is_released = true; }))};
    storage_loop_.post([this, handlers] {
      if (attempt_) return attempt_->get_finisher().start_final_copy(handlers);
      handlers.on_finished("");
      handlers.on_released();
    });
    const ObserverTimer timer(control_loop_, kFinalCopyObservationInterval,
                              [&](Duration observed_time) { silence += observed_time; });
    const auto wait_for_release = [&] {
      while (!is_released && silence < timeout && !is_cancelled()) control_loop_.run_once();
    };
    wait_for_release();
    if (!has_result && !is_cancelled()) {
      silence = {};
      timeout = kReleaseTimeout;
      post_to_attempt([](CheckpointAttempt& attempt) { attempt.get_finisher().read_final_copy_outcome(); });
      wait_for_release();
    }
    attempt_lifetime_.reset();
    if (error_text.empty()) return std::nullopt;
    return format_text(
        "cannot copy the last checkpoint to --archive-dir {}, so --checkpoint-dir {} may have the only copy: {}",
        job_.archive_directory, directory_, error_text);
  }

  void post_to_attempt(std::function<void(CheckpointAttempt&)> task) {
    storage_loop_.post([this, task = std::move(task)] {
      if (attempt_) task(*attempt_);
    });
  }

  void reduce_rollback_report(RollbackReport report, RollbackProtocol::ReportHandler handler) {
    post_to_attempt([report = std::move(report), handler = forward_handler(std::move(handler))](
                        CheckpointAttempt& attempt) { attempt.get_journal_reducer().start_round(report, handler); });
  }

  void probe_disk(std::function<void()> on_success) {
    post_to_attempt([this, on_success = std::move(on_success)](CheckpointAttempt& attempt) {
      if (!attempt.probe_disk()) control_loop_.post(on_success);
    });
  }

  Duration get_longest_archive_copy() const { return archive_thread_.get_longest_task_duration(); }
  Duration get_stall_duration() const { return stall_meter_.get_stall_duration(); }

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
    early_recovery_.reset();
    attempt_.reset();
    archive_thread_.cancel_tasks();
    drop_early_shards();
  }

  void drop_early_shards() {
    if (std::exchange(may_have_early_shards_, false)) storage::remove_early_shards(disk_, cache_);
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
    return storage::capture_failure([&] {
      const std::string name = storage::format_node_name(options.get_node_number());
      storage::check_directory_owner(directory_, name);
      storage::release_space_reserve(disk_, options);
      if (!lock_ || !lock_->is_held_for(options.get_node_directory())) {
        lock_.emplace(options.get_node_directory(), options.job_id);
        storage::check_directory_owner(directory_, name);  // Another user may have created it in between.
      }
      if (options.epoch <= 1) lock_->check_is_exclusive(options.mode);
    });
  }

  // The job may have lost that node because its directory stalls, which must not look like a stall of this node's disk.
  bool probe_lost_directory(int node_number) {
    if (job_.storage_timeout_s == 0) return true;
    const bool is_responsive =
        directory_prober_.probe_directory(storage::join_path(directory_, storage::format_node_name(node_number)),
                                          convert_to_duration(job_.storage_timeout_s) / 2);
    stall_meter_.record_progress();
    return is_responsive;
  }

  // The nodes of a running job need not include the number of any node of a new one.
  void check_adopted_directory(bool is_first_attempt, int node_number) const {
    const std::string name = storage::format_node_name(node_number);
    storage::check_directory_owner(directory_, name);
    if (is_first_attempt) lock_->check_is_unused(storage::join_path(directory_, name), job_.start_mode);
  }

  // Returns a handler for the storage thread that runs `handler` on the control thread, unless the attempt has ended.
  template <typename... Arguments>
  std::function<void(Arguments...)> forward_handler(std::function<void(Arguments...)> handler) {
    return [this, lifetime = std::weak_ptr(attempt_lifetime_), handler = std::move(handler)](Arguments... arguments) {
      auto values = std::make_shared<std::tuple<std::decay_t<Arguments>...>>(std::forward<Arguments>(arguments)...);
      control_loop_.post([lifetime, handler, values] {
        if (!lifetime.expired()) std::apply(handler, std::move(*values));
      });
    };
  }

  StorageHandlers forward_handlers(const StorageHandlers& handlers) {
    return {[this, on_prepared = forward_handler(handlers.on_prepared)](const AttemptPreparation& preparation) {
              is_recovering_ = false;
              if (memory_reserve_) memory_reserve_->start_release();
              on_prepared(preparation);
            },
            forward_handler(handlers.on_reply),
            forward_handler(handlers.on_confirmed),
            forward_handler(handlers.on_redundancy_changed),
            forward_handler(handlers.on_disk_failed),
            forward_handler(handlers.on_rank_disk_error),
            forward_handler(handlers.on_message),
            forward_handler(handlers.on_linked),
            forward_handler(handlers.on_journal_position),
            forward_handler(handlers.on_save_started),
            forward_handler(handlers.on_transfer)};
  }

  EventLoop& control_loop_;
  const JobDescription& job_;
  const std::string directory_;
  EventLoop storage_loop_;
  StallMeter stall_meter_;
  std::atomic<int> busy_percent_ = 0;

  // Used by the control thread only.
  std::shared_ptr<bool> attempt_lifetime_;
  bool has_attempt_failed_ = false;
  CaptureThread capture_thread_{control_loop_};

  // Used by the storage thread only.
  storage::PosixDisk disk_;
  storage::AgentCache cache_;
  std::uint64_t median_shard_size_ = 0;  // of the last checkpoint that this agent knows
  bool is_recovering_ = false;
  StagingFiles staging_files_;
  std::optional<MemoryReserve> memory_reserve_;
  std::optional<storage::DirectoryLock> lock_;
  storage::DirectoryProber directory_prober_;
  ArchiveThread archive_thread_;
  std::optional<CheckpointAttempt> attempt_;
  std::optional<EarlyRecoveryService> early_recovery_;
  bool may_have_early_shards_ = false;

  std::thread thread_;
};

CheckpointService::CheckpointService(EventLoop& control_loop, const JobDescription& job)
    : implementation_(std::make_unique<Implementation>(control_loop, job)) {}

CheckpointService::~CheckpointService() = default;

void CheckpointService::prepare_attempt(const Roster& roster, LinkSetConfig links, const StorageHandlers& handlers) {
  implementation_->prepare_attempt(roster, std::move(links), handlers);
}

void CheckpointService::prepare_for_checkpoint(const CheckpointSummary& checkpoint) {
  implementation_->prepare_for_checkpoint(checkpoint);
}

void CheckpointService::handle_members(const Roster& roster, const std::vector<Member>& spares, const Member& self,
                                       int slot, Listener& listener) {
  implementation_->handle_members(roster, spares, self, slot, listener);
}

void CheckpointService::handle_loss_prediction(const LossPrediction& prediction) {
  implementation_->handle_loss_prediction(prediction);
}

void CheckpointService::handle_rank_message(int local_index, ControlMessage message) {
  implementation_->post_to_attempt(
      [local_index, request = std::make_shared<ControlMessage>(std::move(message))](CheckpointAttempt& attempt) {
        attempt.handle_rank_message(local_index, std::move(*request));
      });
}

void CheckpointService::reduce_rollback_report(RollbackReport report, RollbackProtocol::ReportHandler handler) {
  implementation_->reduce_rollback_report(std::move(report), std::move(handler));
}

CaptureThread& CheckpointService::get_capture_thread() { return implementation_->get_capture_thread(); }

void CheckpointService::save_image(CapturedImage image, std::function<void(const storage::Outcome&)> handler) {
  implementation_->save_image(std::move(image), std::move(handler));
}

void CheckpointService::take_captured_output(std::function<void(std::vector<CapturedOutput>)> handler) {
  implementation_->take_captured_output(std::move(handler));
}

void CheckpointService::recover_output(OutputRecovery::Handler handler, OutputRecovery::Sections moved_sections) {
  implementation_->recover_output(std::move(handler), std::move(moved_sections));
}

void CheckpointService::handle_output_synced(const storage::Outcome& failure) {
  implementation_->post_to_attempt([failure](CheckpointAttempt& attempt) { attempt.handle_output_synced(failure); });
}

void CheckpointService::set_pace(storage::Pace pace, int thread_limit) {
  implementation_->post_to_attempt([=](CheckpointAttempt& attempt) { attempt.set_pace(pace, thread_limit); });
}

void CheckpointService::set_busy_percent(int busy_percent) { implementation_->set_busy_percent(busy_percent); }

void CheckpointService::expedite_save() { implementation_->post_to_attempt(&CheckpointAttempt::expedite_save); }

void CheckpointService::abandon_save() { implementation_->post_to_attempt(&CheckpointAttempt::abandon_save); }

void CheckpointService::end_attempt() { implementation_->end_attempt(); }

void CheckpointService::handle_attempt_failure() { implementation_->handle_attempt_failure(); }

std::optional<std::string> CheckpointService::archive_last_checkpoint(bool has_job_succeeded,
                                                                      const std::function<bool()>& is_cancelled) {
  return implementation_->archive_last_checkpoint(has_job_succeeded, is_cancelled);
}

void CheckpointService::handle_job_success() {
  implementation_->post_to_attempt([](CheckpointAttempt& attempt) { attempt.get_finisher().record_job_success(); });
}

Duration CheckpointService::get_longest_archive_copy() const { return implementation_->get_longest_archive_copy(); }

Duration CheckpointService::get_stall_duration() const { return implementation_->get_stall_duration(); }

void CheckpointService::probe_disk(std::function<void()> on_success) {
  implementation_->probe_disk(std::move(on_success));
}

}  // namespace libra
