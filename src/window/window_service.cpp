#include "window/window_service.h"

#include <algorithm>

#include "p2p/background_progress.h"
#include "window/window.h"

namespace libra::window {
namespace {

// From this size, the output of a packet's only command is written directly into the reply.
constexpr std::size_t kMinInPlaceOutputSize = 512;
constexpr std::size_t kPipelineDepth = 8;
constexpr std::size_t kMinPipelinedSize = kMaxRingPayloadSize + 4 * kCacheLineSize;

std::size_t get_encoded_size(const Command& command, std::size_t block_list_size) {
  return sizeof command + block_list_size + round_up(command.get_input_size(), kCommandAlignment);
}

std::byte* append_space(Bytes& batch, std::size_t size) {
  batch.resize(batch.size() + size);
  return batch.data() + batch.size() - size;
}

[[gnu::always_inline]] inline void encode_access(const OutgoingAccess& access, std::byte* output) {
  std::memcpy(output, &access.command, sizeof(Command));
  output = std::copy(access.block_list.begin(), access.block_list.end(), output + sizeof(Command));
  access.input.pack(access.stream_position, {output, access.command.get_input_size()});
}

// Removes the first command of `commands`.
IncomingCommand take_command(ByteView& commands) {
  IncomingCommand incoming{*reinterpret_cast<const Command*>(commands.data())};
  if (incoming.command.has_block_list) incoming.blocks.emplace(commands.data() + sizeof(Command));
  const std::size_t block_list_size = incoming.blocks ? incoming.blocks->get_encoded_size() : 0;
  incoming.input = commands.data() + sizeof(Command) + block_list_size;
  commands = commands.subspan(get_encoded_size(incoming.command, block_list_size));
  return incoming;
}

class FetchWatcher final : public Task, public Recycled<FetchWatcher> {
 public:
  FetchWatcher(PacketHub& hub, Channel& channel) : channel_(channel), requester_(hub, channel.peer) {}

  bool advance() override {
    channel_.has_fetch_watcher = channel_.acknowledged_position < channel_.fetch_position;
    channel_.has_fetch_watcher ? requester_.request_if_due() : mark_complete();
    return false;
  }

 private:
  Channel& channel_;
  ProgressRequester requester_;
};

}  // namespace

WindowService::WindowService(Engine& engine)
    : engine_(engine),
      hub_(engine.get_packet_hub()),
      initial_allowance_(divide_budget(engine.get_placement().get_rank_count())) {
  hub_.add_service(*this, {PacketKind::kWindowCommands, PacketKind::kWindowReply});
}

void WindowService::add_window(Window& window) {
  windows_.emplace(window.get_context(), &window);
  served_window_count_ += window.is_served_by_packets() ? 1 : 0;
  BackgroundProgress::request_update();
}

void WindowService::remove_window(Window& window) {
  if (windows_.erase(window.get_context()) == 0) return;
  latest_window_ = nullptr;
  served_window_count_ -= window.is_served_by_packets() ? 1 : 0;
  BackgroundProgress::request_update();
}

Window* WindowService::find_window(ContextId context) {
  if (latest_window_ != nullptr && latest_window_->get_context() == context) return latest_window_;
  const auto entry = windows_.find(context);
  return latest_window_ = entry != windows_.end() ? entry->second : nullptr;
}

Channel& WindowService::get_channel(int world_rank) {
  if (latest_channel_ != nullptr && latest_channel_->peer.rank == world_rank) return *latest_channel_;
  auto entry = channels_.find(world_rank);
  if (entry == channels_.end()) entry = channels_.emplace(world_rank, Channel{hub_.peers.get_peer(world_rank)}).first;
  return *(latest_channel_ = &entry->second);
}

std::size_t WindowService::divide_budget(std::size_t origin_count) {
  return std::clamp(kTargetBudget / origin_count, kMinAllowance, kMaxAllowance);
}

std::size_t WindowService::get_allowance(const Channel& channel) const {
  const bool has_grant = channel.granted_allowance > initial_allowance_ && Clock::now() < channel.grant_deadline;
  return has_grant ? channel.granted_allowance : initial_allowance_;
}

// Within a node, the two ranks copy different fragments at the same time.
std::size_t WindowService::get_max_fragment_size(const Channel& channel, std::size_t access_size) const {
  const std::size_t size = channel.peer.is_local
                               ? std::clamp(access_size / kPipelineDepth, kMinPipelinedSize, kMaxPayloadSize)
                               : kMaxPayloadSize;
  return initial_allowance_ >= 2 * size ? size : std::min(size, get_allowance(channel) / 2);
}

// One command may always be on its way.
void WindowService::wait_for_allowance(Channel& channel, std::size_t cost, ContextId context) {
  const auto has_allowance = [&] {
    const std::size_t used_cost = channel.position - channel.acknowledged_position;
    return used_cost == 0 || used_cost + cost <= get_allowance(channel);
  };
  // Another thread may add accesses during a wait.
  while (!has_allowance()) {
    send_batch(channel, /*needs_reply=*/true, /*needs_allowance=*/true);
    const std::uint64_t position = channel.acknowledged_position;
    wait_for_answer(
        engine_, channel.peer, [&] { return channel.acknowledged_position != position; },
        [&](PendingOperations& operations) {
          operations.push_back(create_pending_operation(WindowWait::kReply, context, channel.peer.rank));
        });
  }
}

void WindowService::wait_for_other_channels(ContextId context) {
  std::vector<std::pair<const Channel*, std::uint64_t>> positions;
  for (auto& [rank, channel] : channels_) {
    if (channel.acknowledged_position == channel.position) continue;
    send_batch(channel, /*needs_reply=*/true);
    positions.emplace_back(&channel, channel.position);
  }
  const auto is_done = [&] {
    while (!positions.empty() && positions.back().first->acknowledged_position >= positions.back().second)
      positions.pop_back();
    return positions.empty() || unacknowledged_cost_ <= kMaxUnacknowledgedCost / 2;
  };
  wait_until(engine_, is_done, [&](PendingOperations& operations) {
    operations.push_back(create_pending_operation(WindowWait::kReply, context, positions.back().first->peer.rank));
  });
}

template <typename Fill>
void WindowService::send_packet(Peer& peer, const PacketHeader& header, std::size_t payload_size, const Fill& fill) {
  Outbox& outbox = hub_.outbox;
  if (!outbox.has_backlog(peer) && outbox.try_write(peer, header, payload_size, fill)) return;
  Bytes copy(payload_size);
  if (payload_size > 0) fill(MutableByteView(copy));
  outbox.submit(peer, [&outbox, &peer, header, copy = std::move(copy)] {
    return outbox.try_write(peer, header, copy.size(),
                            [&](MutableByteView payload) { std::copy(copy.begin(), copy.end(), payload.data()); });
  });
  BackgroundProgress::request_update();
}

PacketHeader WindowService::create_commands_header(Channel& channel, std::size_t output_size, bool needs_reply,
                                                   bool needs_allowance) {
  const std::size_t unrequested_cost = channel.position - channel.requested_position;
  const std::size_t used_cost = channel.position - channel.acknowledged_position;
  needs_reply |=
      output_size > 0 || (unrequested_cost >= initial_allowance_ / 4 && unrequested_cost >= get_allowance(channel) / 4);
  needs_allowance |= needs_reply && used_cost >= initial_allowance_ / 2;
  if (needs_reply) channel.requested_position = channel.position;
  return {
      .kind = PacketKind::kWindowCommands,
      .is_last_range = needs_reply,
      .window = {channel.position, static_cast<std::uint32_t>(output_size), needs_allowance ? 1U : 0U, needs_reply}};
}

void WindowService::send_batch(Channel& channel, bool needs_reply, bool needs_allowance) {
  needs_reply &= channel.requested_position != channel.position;
  if (channel.batch.empty() && !needs_reply) return;
  PacketHeader header =
      create_commands_header(channel, std::exchange(channel.batch_output_size, 0), needs_reply, needs_allowance);
  header.is_last_range = true;
  hub_.run_or_fail([&] {
    send_packet(channel.peer, header, channel.batch.size(), [&](MutableByteView payload) {
      std::copy(channel.batch.begin(), channel.batch.end(), payload.data());
    });
  });
  channel.batch.clear();
  if (channels_.size() > kMaxKeptBatchCount) channel.batch.shrink_to_fit();
}

void WindowService::send_notice(Channel& channel, const Command& notice, ByteView input, bool needs_reply) {
  const std::size_t size = get_encoded_size(notice, 0);
  if (channel.batch.size() + size > channel.get_max_batch_size()) send_batch(channel, /*needs_reply=*/false);
  std::byte* const output = hub_.run_or_fail([&] { return append_space(channel.batch, size); });
  std::memcpy(output, &notice, sizeof notice);
  std::copy(input.begin(), input.end(), output + sizeof notice);
  send_batch(channel, needs_reply);
}

void WindowService::send_access(Channel& channel, const OutgoingAccess& access) {
  hub_.begin_operation();
  const std::size_t size = get_encoded_size(access.command, access.block_list.size());
  const std::size_t output_size = access.command.get_output_size();
  const std::size_t cost = size + (output_size > 0 ? output_size + sizeof(Fetch) : 0);
  if (unacknowledged_cost_ + cost > kMaxUnacknowledgedCost) wait_for_other_channels(access.command.context);
  if (channel.position - channel.acknowledged_position + cost > initial_allowance_)
    wait_for_allowance(channel, cost, access.command.context);
  const bool is_batched = access.is_last && cost <= channel.get_max_batched_cost();
  const std::size_t batch_size = std::max(channel.batch.size() + size, channel.batch_output_size + output_size);
  if (!is_batched || batch_size > channel.get_max_batch_size()) send_batch(channel, /*needs_reply=*/false);
  hub_.run_or_fail([&] {
    channel.position += cost;
    unacknowledged_cost_ += cost;
    ++operation_balance_;
    if (output_size > 0) {
      channel.fetch_position = channel.position;
      channel.fetches.push_back({access.result,
                                 access.result.type,
                                 {access.stream_position, access.command.size},
                                 access.is_last ? access.request : nullptr});
    }
    if (is_batched) {
      channel.batch_output_size += output_size;
      return encode_access(access, append_space(channel.batch, size));
    }
    // A flush is likely to follow the last fragment, and then needs no packet, unless the access is one of a series.
    const bool needs_reply = access.is_last && channel.acknowledged_position == channel.requested_position;
    send_packet(channel.peer, create_commands_header(channel, output_size, needs_reply, false), size,
                [&](MutableByteView payload) { encode_access(access, payload.data()); });
  });
}

void WindowService::watch_fetches(Channel& channel) {
  if (!channel.has_fetch_watcher) engine_.start_task(create_request<FetchWatcher>(hub_, channel));
}

void WindowService::handle_packet(Peer& source, Packet& packet) {
  if (packet.header.kind == PacketKind::kWindowCommands) return execute_commands(source, packet);
  handle_reply(get_channel(source.rank), packet);
}

// Notices may outlive their window. An access that does is the error of a program that is past reporting it.
void WindowService::execute_commands(Peer& source, const Packet& packet) {
  const WindowFields request = packet.header.window;
  const std::uint32_t allowance = request.allowance != 0 ? grant_allowance(get_channel(source.rank)) : 0;
  const PacketHeader reply{
      .kind = PacketKind::kWindowReply, .is_last_range = true, .window = {request.position, 0, allowance}};
  if (outputs_.size() < request.reply_size) outputs_.resize(request.reply_size);
  std::byte* output = outputs_.data();
  for (ByteView commands = packet.payload; !commands.empty();) {
    const IncomingCommand incoming = take_command(commands);
    Window* const window = find_window(incoming.command.context);
    if (!is_access(incoming.command.kind)) {
      if (window != nullptr) window->handle_notice(source.rank, incoming);
      continue;
    }
    const std::size_t output_size = incoming.command.get_output_size();
    if (output_size == 0) --operation_balance_;
    const bool is_valid = window != nullptr && window->validate_access(source.rank, incoming);
    const auto execute = [&](MutableByteView bytes) {
      is_valid ? window->execute_access(incoming, bytes.data()) : void(std::ranges::fill(bytes, std::byte{0}));
    };
    if (output_size >= kMinInPlaceOutputSize && output_size == request.reply_size && commands.empty())
      return send_packet(source, reply, output_size, execute);
    execute({output, output_size});
    output += output_size;
  }
  if (!request.needs_reply) return;
  send_packet(source, reply, request.reply_size,
              [&](MutableByteView payload) { std::memcpy(payload.data(), outputs_.data(), payload.size()); });
}

std::uint32_t WindowService::grant_allowance(Channel& channel) {
  const std::int64_t period = 1 + Clock::now().time_since_epoch() / kGrantDuration;
  if (period != grant_period_) {
    previous_grantee_count_ = period == grant_period_ + 1 ? grantee_count_ : 0;
    grantee_count_ = 0;
    grant_period_ = period;
  }
  if (std::exchange(channel.grant_period, period) != period) ++grantee_count_;
  return static_cast<std::uint32_t>(divide_budget(std::max({std::size_t{1}, grantee_count_, previous_grantee_count_})));
}

void WindowService::handle_reply(Channel& channel, const Packet& packet) {
  const WindowFields& reply = packet.header.window;
  unacknowledged_cost_ -= reply.position - std::exchange(channel.acknowledged_position, reply.position);
  if (reply.allowance != 0) {
    channel.granted_allowance = reply.allowance;
    channel.grant_deadline = Clock::now() + kGrantDuration;
  }
  for (ByteView outputs = packet.payload; !outputs.empty(); --operation_balance_) {
    const Fetch fetch = std::move(channel.fetches[channel.first_fetch_index++]);
    fetch.result.unpack(fetch.range.position, outputs.first(fetch.range.size));
    outputs = outputs.subspan(fetch.range.size);
    if (!fetch.request) continue;
    Window* const window = find_window(fetch.request->get_context());
    fetch.request->complete(window != nullptr ? window->take_range_error() : std::nullopt);
  }
  if (2 * channel.first_fetch_index < channel.fetches.size()) return;
  channel.fetches.erase(channel.fetches.begin(),
                        channel.fetches.begin() + static_cast<std::ptrdiff_t>(channel.first_fetch_index));
  channel.first_fetch_index = 0;
  if (channel.fetches.empty() && channels_.size() > kMaxKeptBatchCount) channel.fetches.shrink_to_fit();
}

}  // namespace libra::window
