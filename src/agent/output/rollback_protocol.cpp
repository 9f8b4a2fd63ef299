#include "agent/output/rollback_protocol.h"

#include <algorithm>
#include <condition_variable>
#include <list>
#include <mutex>

#include "agent/checkpoints/worker_pool.h"
#include "agent/resources/descriptor_budget.h"
#include "base/phase_log.h"
#include "storage/failure.h"
#include "transport/lease_page.h"

namespace libra {
namespace {

constexpr double kMaxWaitS = 1;
// The threads mostly wait for the file system. Each holds up to four descriptors.
constexpr std::int64_t kMaxThreadCount = 32;
constexpr std::int64_t kDescriptorLimitPerThread = 128;

bool needs_rollback(const file_journal::RootDirectory& root) {
  return root.has_entry(file_journal::kRollbackMarkerName) ||
         !root.list_entries(file_journal::kIntervalPrefix).empty() ||
         !root.list_entries(file_journal::kPrunedPrefix).empty() ||
         !root.list_entries(file_journal::kUndonePrefix).empty();
}

}  // namespace

class RollbackProtocol::Permission {
 public:
  void update(const Lease& lease, bool is_cancelled) {
    const std::lock_guard lock(mutex_);
    lease_ = lease;
    is_cancelled_ |= is_cancelled;
    has_changed_.notify_all();
  }

  // An expired lease may be renewed, as after a suspension of the whole job.
  void wait_for_lease() {
    std::unique_lock lock(mutex_);
    while (!is_cancelled_) {
      const double now_s = read_lease_clock_s();
      if (now_s >= lease_.start_time_s && now_s < lease_.expiry_time_s) return;
      const double wait_s = now_s < lease_.start_time_s ? std::min(lease_.start_time_s - now_s, kMaxWaitS) : kMaxWaitS;
      has_changed_.wait_for(lock, std::chrono::duration<double>(wait_s));
    }
    throw_error(ErrorClass::kOther, "the attempt has ended");
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_changed_;
  Lease lease_;
  bool is_cancelled_ = false;
};

struct RollbackProtocol::Work {
  file_journal::RollbackOptions options;
  std::map<std::uint64_t, std::string> root_paths;  // by id
  std::list<file_journal::Rollback> rollbacks;

  RollbackReport list_roots(int node_index, bool repeats_earlier_start) {
    using file_journal::RootDirectory;
    options.check_may_change();
    record_phase("lease_started");
    RollbackReport report{.has_checkpoints = options.has_checkpoints};
    std::vector<RootDirectory> roots = find_roots(options.job);
    for (const RootDirectory& root : roots) {
      report.has_checkpoints |= root.has_entry(file_journal::kCheckpointMarkerName);
      report.has_root |= !root.list_entries(file_journal::kIdentityPrefix).empty();
      for (const std::string& path : root.list_pointed_roots()) report.pointed_root = path;
    }
    for (const RootDirectory& root : repeats_earlier_start ? find_earlier_roots(options.job) : decltype(roots)()) {
      if (root.has_entry(file_journal::kCheckpointMarkerName) && !root.has_entry(file_journal::kConfirmationMarkerName))
        roots.push_back(root);
    }
    for (const RootDirectory& root : roots) {
      if (needs_rollback(root))
        report.root_owners[root_paths.emplace(root.read_id(), root.get_path()).first->first] = node_index;
    }
    return report;
  }
};

void merge(RollbackReport& report, RollbackReport other) {
  if (report.error.empty()) report.error = std::move(other.error);
  for (const auto& [id, node_index] : other.root_owners) {
    int& owner = report.root_owners.try_emplace(id, node_index).first->second;
    owner = std::min(owner, node_index);
  }
  report.has_checkpoints |= other.has_checkpoints;
  report.has_root |= other.has_root;
  if (report.pointed_root.empty()) report.pointed_root = std::move(other.pointed_root);
  report.changed_count += other.changed_count;
  if (report.first_changed_path.empty()) report.first_changed_path = std::move(other.first_changed_path);
  report.removed_directories.merge(other.removed_directories);
}

RollbackProtocol::RollbackProtocol(JournalThread& thread, std::function<void()> on_idle)
    : thread_(thread), on_idle_(std::move(on_idle)), permission_(std::make_shared<Permission>()) {}

void RollbackProtocol::renew_lease(const Lease& lease) { permission_->update(lease, false); }

void RollbackProtocol::cancel() {
  is_cancelled_ = true;
  permission_->update({}, true);
}

void RollbackProtocol::start(Start start) {
  start_ = std::move(start);
  work_ = std::make_shared<Work>(Work{start_.options});
  work_->options.check_may_change = [permission = permission_] { permission->wait_for_lease(); };
  work_->options.run_tasks = [](int task_count, const std::function<void(int)>& task) {
    const auto thread_count = static_cast<int>(
        std::clamp<std::int64_t>(read_descriptor_limit() / kDescriptorLimitPerThread, 1, kMaxThreadCount));
    WorkerPool(thread_count).run_tasks(task_count, thread_count, task);
  };
  run_round([node_index = start_.node_index, repeats_earlier_start = start_.repeats_earlier_start](
                Work& work, RollbackReport& report) { report = work.list_roots(node_index, repeats_earlier_start); },
            std::bind_front(&RollbackProtocol::check_files, this));
}

void RollbackProtocol::run_round(std::function<void(Work&, RollbackReport&)> operation,
                                 const ReportHandler& continuation) {
  const auto reduce_report = [this, lifetime = std::weak_ptr(lifetime_), continuation](const RollbackReport& report) {
    if (lifetime.expired()) return;
    if (std::exchange(is_changing_files_, false)) on_idle_();
    if (is_cancelled_) return;
    start_.reduce(report, [this, lifetime, continuation](const RollbackReport& result) {
      if (!lifetime.expired() && !is_cancelled_) continuation(result);
    });
  };
  thread_.post_task([work = work_, operation = std::move(operation), reduce_report]() -> std::function<void()> {
    RollbackReport report;
    if (const storage::Outcome failure = storage::capture_failure([&] { operation(*work, report); }))
      report.error = failure->text;
    return std::bind_front(reduce_report, std::move(report));
  });
}

void RollbackProtocol::check_files(const RollbackReport& listing) {
  if (!listing.error.empty() || listing.root_owners.empty()) return start_.on_finished(listing);
  run_round(
      [listing, node_index = start_.node_index](Work& work, RollbackReport&) {
        work.options.has_checkpoints = listing.has_checkpoints;
        for (const auto& [id, path] : work.root_paths) {
          if (listing.root_owners.at(id) == node_index)
            work.rollbacks.emplace_back(file_journal::RootDirectory(path), work.options);
        }
      },
      std::bind_front(&RollbackProtocol::change_files, this));
}

void RollbackProtocol::change_files(const RollbackReport& check) {
  if (!check.error.empty()) return start_.on_finished(check);
  is_changing_files_ = true;
  run_round(
      [](Work& work, RollbackReport& report) {
        for (const file_journal::Rollback& rollback : std::exchange(work.rollbacks, {})) {
          const file_journal::RollbackResult result = rollback.apply();
          merge(report, {.changed_count = result.changed_count, .first_changed_path = result.first_changed_path});
          if (!result.removed_directory.empty()) report.removed_directories.insert(result.removed_directory);
        }
      },
      start_.on_finished);
}

}  // namespace libra
