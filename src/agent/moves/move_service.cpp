#include "agent/moves/move_service.h"

#include <algorithm>

namespace libra {
namespace {

constexpr Duration kRequestInterval = std::chrono::milliseconds(100);

bool has_member(const std::vector<Member>& members, const Member& member) {
  return std::ranges::count(members, member.incarnation, &Member::incarnation) > 0;
}

bool is_named_by(const Member& member, const std::string& name) {
  return member.host_name == name || member.host_name.starts_with(name + '.') || member.get_ip_address() == name;
}

}  // namespace

bool has_source_among_nodes(const MoveRequest& request, const Roster& roster) {
  return std::ranges::any_of(request.hosts,
                             [&](const HostMove& host) { return has_member(roster.nodes, host.source); });
}

MoveService::MoveService(EventLoop& loop, const JobDescription& job, Listener& listener, Handlers handlers)
    : job_(job),
      loop_(loop),
      handlers_(std::move(handlers)),
      transfers_(loop, job, listener, pause_meter_, handlers_.send_notice),
      request_timer_(loop, [this] { send_requests(); }) {}

void MoveService::request_move(MoveRequest request, ResultHandler handler) {
  if (job_.checkpoint_directory.empty() || roster_.nodes.empty()) {
    const char* text = roster_.nodes.empty() ? "the job has not started" : "the job has no --checkpoint-dir";
    return loop_.post([handler = std::move(handler), text] { handler({false, text}); });
  }
  const std::uint64_t id = draw_random_id();
  requests_[id] = {{id, handlers_.get_own_member(), 0, roster_.move_count, std::move(request)},
                   std::move(handler),
                   roster_.get_restart_count()};
  request_timer_.start_after({});
}

// A drained host is no member any more, so it asks for the end of its move. It holds images until then.
void MoveService::handle_members(const Roster& roster, const std::vector<Member>& spares) {
  if ((roster.job_id != roster_.job_id || !commands_) && !job_.checkpoint_directory.empty())
    commands_.emplace(loop_, roster.job_id, std::bind_front(&MoveService::handle_drain_command, this));
  roster_ = roster;
  spares_ = spares;
  transfers_.drop_other_moves(roster.move ? roster.move->id : 0);
  const Member self = handlers_.get_own_member();
  if (has_member(roster.nodes, self)) is_dismissed_ = false;
  if (roster.move && !roster.move->is_reversed() && roster.move->drained_incarnations.contains(self.incarnation)) {
    commands_.reset();
    request_move({{{self}}, true}, [this, self](const MoveResult& result) {
      if (result.is_unconfirmed) handlers_.print_diagnostic("warning: " + result.text);
      is_dismissed_ |= !has_member(roster_.nodes, self) && !has_member(spares_, self);
    });
  }
  std::vector<std::uint64_t> failed_ids;
  for (const auto& [id, request] : requests_) {
    const bool is_open = request.notice.request.hosts.empty() || has_source_among_nodes(request.notice.request, roster);
    // A host that is shutting down may end its ranks in every attempt.
    const int max_restart_count = request.restart_count + (request.notice.request.is_drain ? 1 : 0);
    const bool has_failed = roster.move ? roster.move->is_reversed() : roster.get_restart_count() > max_restart_count;
    if (is_open && has_failed) failed_ids.push_back(id);
  }
  for (const std::uint64_t id : failed_ids)
    finish_request(id, {false, roster.move ? roster.move->error_text : "the job has restarted"});
}

void MoveService::handle_notice(const MoveNotice& notice) {
  if (const auto* request = std::get_if<RequestNotice>(&notice)) {
    if (roster_.nodes.empty()) return;
    if (roster_.nodes.front() != handlers_.get_own_member()) {
      if (request->epoch < roster_.epoch) send_notice(roster_.nodes.front(), *request);
    } else if (leader_ != nullptr) {
      leader_->handle_request(*request);
    }
  } else if (const auto* reply = std::get_if<ProbeReply>(&notice)) {
    if (leader_ != nullptr) leader_->handle_probe_reply(*reply);
  } else if (const auto* result = std::get_if<ResultNotice>(&notice)) {
    finish_request(result->request_id, result->result);
  } else if (const auto* probe = std::get_if<StandbyProbe>(&notice)) {
    send_notice(probe->sender, ProbeReply{handlers_.get_own_member().incarnation, is_leaving()});
  } else if (const auto* invitation = std::get_if<TransferInvitation>(&notice)) {
    if (invitation->epoch < roster_.epoch) return;
    if (invitation->is_final && !has_member(roster_.nodes, handlers_.get_own_member()))
      pause_meter_.start_pause(convert_to_duration(invitation->frozen_s));
    transfers_.handle_invitation(*invitation);
  } else if (const auto* end = std::get_if<MoveEnd>(&notice)) {
    transfers_.drop_move(end->move_id);
  } else if (std::get<Dismissal>(notice).epoch >= roster_.epoch) {
    is_dismissed_ = true;
    exit_if_dismissed();
  }
}

void MoveService::handle_pause_end() {
  pause_meter_.end_phase(PausePhase::kRelease);
  last_pause_s_ = pause_meter_.get_pause().get_total_s();
  transfers_.drop_move(roster_.move->id);
}

// Node 0 answers each request within its own timeouts, so this one is only for a job that cannot be reached.
void MoveService::send_requests() {
  const bool is_member =
      has_member(roster_.nodes, handlers_.get_own_member()) || has_member(spares_, handlers_.get_own_member());
  std::vector<std::uint64_t> expired_ids;
  for (auto& [id, request] : requests_) {
    request.notice.epoch = roster_.epoch;
    send_notice(roster_.nodes.front(), request.notice);
    // A former member gets no later views, so the other nodes pass its request on if node 0 has changed.
    if (!is_member) send_notice(roster_.nodes[draw_random_id() % roster_.nodes.size()], request.notice);
    if (is_member) request.start_time = Clock::now();
    if (Clock::now() - request.start_time > convert_to_duration(job_.restart_timeout_s)) expired_ids.push_back(id);
  }
  for (const std::uint64_t id : expired_ids) finish_request(id, describe_timeout(requests_.at(id).notice.request));
  if (!requests_.empty()) request_timer_.start_after(kRequestInterval);
}

MoveResult MoveService::describe_timeout(const MoveRequest& request) const {
  if (!request.is_drain || has_source_among_nodes(request, roster_)) return {false, "node 0 does not answer"};
  return {.text = format_text("the ranks have left {}, but the job has not released its disk within --restart-timeout "
                              "of {:g} s; keep its --checkpoint-dir until the next image",
                              handlers_.get_own_member().host_name, job_.restart_timeout_s),
          .is_unconfirmed = true};
}

void MoveService::finish_request(std::uint64_t id, const MoveResult& result) {
  const auto entry = requests_.extract(id);
  if (!entry) return;
  is_dismissed_ |= result.has_succeeded && is_own_drain(entry.mapped().notice.request);
  entry.mapped().handler(result);
  exit_if_dismissed();
}

void MoveService::handle_drain_command(const DrainCommand& command, const ResultHandler& reply) {
  MoveRequest request{.is_drain = true, .reason = "libra drain"};
  for (const std::string& name : command.host_names) {
    const std::size_t previous_count = request.hosts.size();
    for (std::size_t index = 0; index < roster_.nodes.size(); ++index) {
      if (is_named_by(roster_.nodes[index], name) || name == format_text("node-{}", roster_.node_numbers[index]))
        request.hosts.push_back({roster_.nodes[index]});
    }
    for (const Member& spare : spares_) {
      if (is_named_by(spare, name)) request.hosts.push_back({spare});
    }
    if (request.hosts.size() == previous_count) return reply({false, format_text("it has no host {}", name)});
  }
  request_move(std::move(request), reply);
}

bool MoveService::is_own_drain(const MoveRequest& request) const {
  const std::uint64_t incarnation = handlers_.get_own_member().incarnation;
  return request.is_drain && std::ranges::any_of(request.hosts, [&](const HostMove& host) {
           return host.source.incarnation == incarnation;
         });
}

bool MoveService::is_leaving() const {
  return is_dismissed_ || std::ranges::any_of(requests_, [this](const auto& entry) {
           return is_own_drain(entry.second.notice.request);
         });
}

void MoveService::exit_if_dismissed() {
  if (is_dismissed_ && requests_.empty() && !has_member(roster_.nodes, handlers_.get_own_member()))
    handlers_.on_dismissed();
}

}  // namespace libra
