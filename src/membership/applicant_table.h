// The processes that currently ask this agent for admission, at most one per slot.
#pragma once

#include "membership/context.h"

namespace libra::membership {

struct Applicant {
  Member member;
  VoterId voter;
  StoredCheckpoints stored_checkpoints;
  TimePoint request_time;
  bool is_contested = false;  // another process claimed the slot after this one's last request
};

class ApplicantTable {
 public:
  explicit ApplicantTable(Context& context) : context_(context) {}

  // The first process keeps a slot until its requests stop. Returns whether `member` is new in the table.
  bool record_request(const Member& member, const JoinRequest& request);
  void remove_expired();
  void clear() { applicants_.clear(); }
  void reject_all(const JobOutcome& outcome);

  const Applicant* find_applicant(int slot) const;
  const std::map<int, Applicant>& get_applicants() const { return applicants_; }

 private:
  Context& context_;
  std::map<int, Applicant> applicants_;
};

}  // namespace libra::membership
