#include "membership/requester_table.h"

namespace libra::membership {
namespace {

constexpr Duration kExpiry = std::chrono::seconds(4);

}  // namespace

bool RequesterTable::record_request(const Member& member, const JoinRequest& request) {
  const Requester* holder = find_requester(member.slot);
  if (holder != nullptr && holder->member != member && holder->member.address != member.address) {
    requesters_[member.slot].is_contested = true;
    runtime_.send(holder->member, SlotConflict{member});
    return false;
  }
  const bool is_new = holder == nullptr || holder->member != member;
  requesters_[member.slot] = {member, request.claim, request.stored_checkpoints, request.needs_stored_checkpoint,
                              runtime_.get_time()};
  return is_new;
}

void RequesterTable::remove_expired() {
  std::erase_if(requesters_,
                [&](const auto& entry) { return runtime_.get_elapsed(entry.second.request_time) > kExpiry; });
}

void RequesterTable::reject_all(const Rejection& rejection) {
  for (const auto& [slot, requester] : requesters_) runtime_.send(requester.member, rejection);
}

const Requester* RequesterTable::find_requester(int slot) const {
  const auto entry = requesters_.find(slot);
  return entry == requesters_.end() ? nullptr : &entry->second;
}

const Requester* RequesterTable::find_successor(const Member& member) const {
  const Requester* requester = find_requester(member.slot);
  return requester != nullptr && requester->member.get_ip_address() == member.get_ip_address() ? requester : nullptr;
}

}  // namespace libra::membership
