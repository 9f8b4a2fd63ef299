#include "membership/applicant_table.h"

namespace libra::membership {
namespace {

constexpr Duration kExpiry = std::chrono::seconds(4);

}  // namespace

bool ApplicantTable::record_request(const Member& member, const JoinRequest& request) {
  const Applicant* holder = find_applicant(member.slot);
  if (holder != nullptr && holder->member != member && holder->member.address != member.address) {
    applicants_[member.slot].is_contested = true;
    context_.send(holder->member, SlotConflict{member});
    return false;
  }
  const bool is_new = holder == nullptr || holder->member != member;
  applicants_[member.slot] = {member, request.voter, request.stored_checkpoints, context_.get_time()};
  return is_new;
}

void ApplicantTable::remove_expired() {
  std::erase_if(applicants_,
                [&](const auto& entry) { return context_.get_elapsed(entry.second.request_time) > kExpiry; });
}

void ApplicantTable::reject_all(const JobOutcome& outcome) {
  for (const auto& [slot, applicant] : applicants_) context_.send(applicant.member, Rejection{outcome});
}

const Applicant* ApplicantTable::find_applicant(int slot) const {
  const auto entry = applicants_.find(slot);
  return entry == applicants_.end() ? nullptr : &entry->second;
}

}  // namespace libra::membership
