// What the nodes of an attempt have found in D and A, before anything is decided.
#pragma once

#include "storage/environment.h"
#include "storage/inventory.h"

namespace libra::storage {

// What all nodes have found and remember.
struct ScanResult {
  Outcome failure;
  std::set<StartMode> modes;
  std::set<RollbackRequest> rollback_requests;
  // Hosts that join by themselves may differ in paths and arguments.
  std::set<std::pair<Command, ArgumentPaths>> commands;
  Version confirmed_version = 0;
  std::string archive_directory;  // as node 0 names it
  std::int64_t unix_time_ns = 0;  // of node 0, like the time of a save
  Inventory inventory;            // of D
  Inventory archive;              // empty unless needs_archive_scan()

  LIBRA_FIELDS(failure, modes, rollback_requests, commands, confirmed_version, archive_directory, unix_time_ns,
               inventory, archive)
};

void merge(ScanResult& scan, ScanResult other);

// The records of D and A together.
Inventory combine_inventories(const ScanResult& scan);
std::optional<SeriesId> find_series_of_job(const Inventory& inventory, std::uint64_t job_id);
// Whether no attempt of this job has decided yet what it starts from.
bool is_new_job(const ScanResult& scan, const NodeOptions& options);
// Adds to the scan of a new job what the hosts of its first attempt have shown.
void add_resume_evidence(ScanResult& scan, const NodeOptions& options);
RollbackRequest get_rollback_request(const ScanResult& scan, const NodeOptions& options);
// A restart for which D has the commit record does not read the archive's records.
bool needs_archive_scan(const ScanResult& scan, const NodeOptions& options);
// Whether the job is known to have a later checkpoint than the nodes have a record of.
bool is_confirmed_checkpoint_missing(const ScanResult& scan, const NodeOptions& options);
Failure describe_missing_checkpoint(const NodeOptions& options);

}  // namespace libra::storage
