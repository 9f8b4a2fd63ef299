#include "membership/agent_runtime.h"

#include <algorithm>

namespace libra::membership {

using namespace std::chrono_literals;

AgentRuntime::AgentRuntime(JobOptions job_options, MembershipHost& membership_host)
    : options(std::move(job_options)),
      host(membership_host),
      random_(options.random_seed),
      tick_(std::clamp<Duration>(get_silence_limit() / 20, 10ms, 500ms)) {
  header_.parameter_digest = options.parameter_digest;
  header_.sender = {
      options.slot,           draw_id(),          options.address,          options.host_name,  options.host_id,
      options.command_digest, options.machine_id, options.directory_digest, options.fingerprint};
}

void AgentRuntime::advance_time() {
  const TimePoint host_time = host.get_time();
  time_ += std::min(host_time - host_time_, 2 * tick_);
  host_time_ = host_time;
}

Duration AgentRuntime::get_silence_limit() const {
  return options.failure_timeout > Duration::zero() ? options.failure_timeout : JobOptions().failure_timeout;
}

std::uint64_t AgentRuntime::draw_id() { return std::max<std::uint64_t>(random_(), 1); }

double AgentRuntime::draw_fraction() { return static_cast<double>((random_() >> 11) + 1) * 0x1p-53; }

void AgentRuntime::set_epoch(const Roster& roster, int member_index) {
  header_.job_id = roster.job_id;
  header_.epoch = roster.epoch;
  header_.sender_index = member_index;
}

std::uint64_t AgentRuntime::get_highest_epoch(std::uint64_t job_id) const {
  const auto entry = highest_epochs_.find(job_id);
  return entry == highest_epochs_.end() ? 0 : entry->second;
}

void AgentRuntime::record_epochs(const Message& message) {
  const auto record_epoch = [this](const auto& source) {
    std::uint64_t& highest_epoch = highest_epochs_[source.job_id];
    highest_epoch = std::max(highest_epoch, source.epoch);
  };
  record_epoch(message.header);
  if (const auto* request = std::get_if<JoinRequest>(&message.payload)) record_epoch(request->claim.voter);
}

void AgentRuntime::send(const Member& recipient, Payload payload) {
  Message message{header_, std::move(payload)};
  message.header.recipient = recipient.incarnation;
  if (recipient.incarnation == get_self().incarnation) {
    local_messages_.push_back(std::move(message));
  } else {
    host.send_message(recipient.address, encode(message));
  }
}

void AgentRuntime::send_to_address(const std::string& address, Payload payload) {
  if (address != options.address) send({.address = address}, std::move(payload));
}

std::optional<Message> AgentRuntime::take_local_message() {
  if (local_messages_.empty()) return std::nullopt;
  Message message = std::move(local_messages_.front());
  local_messages_.pop_front();
  return message;
}

}  // namespace libra::membership
