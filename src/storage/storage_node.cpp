#include "storage/storage_node.h"

#include "base/phase_log.h"

namespace libra::storage {

void StorageNode::start_recovery(Outcome local_failure, RecoveryHandlers handlers) {
  handlers_ = std::move(handlers);
  recovery_.start(std::move(local_failure), std::bind_front(&StorageNode::handle_recovery, this));
}

void StorageNode::start_save(std::vector<RankShard> shards, SaveProtocol::VerdictHandler handler,
                             SaveProtocol::Precondition precondition) {
  handler = [this, handler = std::move(handler)](const SaveVerdict& verdict) {
    ++verdict_count_;
    is_saving_ = false;
    context_.layers.set_abandoned(false);
    is_expedited_ = false;
    set_pace(pace_);
    handler(verdict);
    if (!verdict.failure) archive_.handle_confirmation();
  };
  is_saving_ = true;
  if (std::exchange(is_behind_sender_, false)) set_pace(pace_);
  if (!is_repairing_) return save_.start(shards, std::move(handler), std::move(precondition));
  delayed_save_ = [this, shards = std::move(shards), handler = std::move(handler), precondition] {
    save_.start(shards, handler, precondition);
  };
}

void StorageNode::set_pace(Pace pace) {
  pace_ = pace;
  if (is_stopped_) return;
  context_.lanes.set_pace(is_behind_sender_ ? Pace::kPaused : is_expedited_ ? Pace::kFullSpeed : pace);
}

void StorageNode::forward_expedite_request(int source, const ExpediteRequest& request) {
  if (is_stopped_ || request.abandoned_save_index.value_or(verdict_count_) != verdict_count_) return;
  if (request.abandoned_save_index) context_.layers.set_abandoned(true);
  for (const int neighbor : context_.reducer.list_neighbors()) {
    if (neighbor != source) send_to_peer(context_.environment.network, neighbor, request);
  }
  is_expedited_ = true;
  set_pace(pace_);
}

void StorageNode::handle_peer_message(int source, ByteView message) {
  Network& network = context_.environment.network;
  const auto header = codec::read_new_value<PeerHeader>(message);
  const auto* part = std::get_if<ReductionPart>(&header);
  if (part != nullptr && part->channel == Channel::kArchive) return archive_.handle_part(source, *part, message);
  if (is_stopped_ || context_.main_lane.handle_message(source, header, message)) return;
  if (part != nullptr) {
    (part->channel == Channel::kFileJournal ? journal_reducer_ : context_.reducer).handle_part(source, *part, message);
  } else if (const auto* link_request = std::get_if<LinkRequest>(&header)) {
    send_to_peer(network, source, LinkResult{context_.layers.link_files(*link_request)});
  } else if (const auto* link_result = std::get_if<LinkResult>(&header)) {
    context_.layers.handle_link_result(link_result->failure);
  } else if (const auto* request = std::get_if<ReadRequest>(&header)) {
    const auto [reply, payload] = context_.server.read_range(source, *request);
    send_to_peer(network, source, reply, payload);
  } else if (const auto* load_request = std::get_if<LoadRequest>(&header)) {
    // Its ranks are still computing or copying, and all nodes wait for them.
    if (!load_request->is_repair) is_behind_sender_ = !is_saving_;
    set_pace(pace_);
    context_.selector.handle_request(source, *load_request);
  } else if (const auto* load = std::get_if<LoadReply>(&header)) {
    context_.selector.handle_reply(source, *load);
  } else if (const auto* expedite_request = std::get_if<ExpediteRequest>(&header)) {
    forward_expedite_request(source, *expedite_request);
  } else {
    context_.fetcher.handle_reply(std::get<ReadReply>(header), message);
  }
}

void StorageNode::try_apply_pending_discards() {
  if (context_.store.get_cache().attempt) capture_failure([this] { context_.store.apply_pending_discards(); });
}

bool StorageNode::is_rank_count_compatible() const {
  return !context_.checkpoint || context_.checkpoint->get_rank_count() == get_options().placement.get_rank_count();
}

void StorageNode::handle_recovery(const RecoveryResult& result) {
  for (const std::string& text : result.warnings) handlers_.on_warning(text);
  is_repairing_ = !result.refusal && !result.unprotected_nodes.empty();
  const bool is_start_delayed = is_repairing_ && context_.tolerated_loss_count == 0;
  if (is_repairing_) {
    repair_.start(result.unprotected_nodes,
                  [this, is_start_delayed](const Outcome& failure) { handle_repair(failure, is_start_delayed); });
  }
  if (!is_start_delayed) handlers_.on_recovered(result.refusal);
}

void StorageNode::handle_repair(const Outcome& failure, bool is_start_delayed) {
  record_phase("repaired");
  is_repairing_ = false;
  handlers_.on_repaired(failure);
  if (is_start_delayed) handlers_.on_recovered(std::nullopt);
  if (delayed_save_) std::exchange(delayed_save_, nullptr)();
}

}  // namespace libra::storage
