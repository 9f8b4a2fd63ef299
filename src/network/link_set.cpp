#include "network/link_set.h"

#include <algorithm>

#include "network/connector.h"
#include "network/link.h"

namespace libra {

class LinkSet::Implementation {
 public:
  Implementation(EventLoop& loop, LinkSetConfig config, MessageHandler handler)
      : config_(std::move(config)),
        context_{loop, std::bind_front(&Implementation::create_connector, this), std::move(handler)},
        links_(config_.node_addresses.size()),
        subscription_(
            *config_.listener, config_.channel, loop,
            [this](Connection connection) { accept_connection(std::move(connection)); }, config_.node_index) {
    context_.on_blocked = config_.on_blocked;
  }

  MutableByteView append_message(int node_index, std::size_t byte_count) {
    Link& link = get_or_create_link(node_index);
    if (!std::exchange(link.is_dirty, true)) dirty_links_.push_back(&link);
    return link.append_message(byte_count);
  }

  void flush() {
    for (Link* link : dirty_links_) {
      link->is_dirty = false;
      link->flush();
    }
    dirty_links_.clear();
  }

  std::size_t get_queued_byte_count(int node_index) const {
    const auto& link = links_.at(node_index);
    return link ? link->get_queued_byte_count() : 0;
  }

  bool is_acknowledged(int node_index) const { return links_.at(node_index)->is_acknowledged(); }

  bool is_acknowledged() const {
    return std::all_of(linked_nodes_.begin(), linked_nodes_.end(),
                       [&](int node_index) { return is_acknowledged(node_index); });
  }

  std::vector<int> list_linked_nodes() const {
    const std::lock_guard lock(linked_nodes_mutex_);
    return linked_nodes_;
  }

  std::map<int, LinkState> save_state() const {
    std::map<int, LinkState> states;
    for (const int node_index : linked_nodes_) states[node_index] = links_[node_index]->get_protocol().save_state();
    return states;
  }

  void restore_state(const std::map<int, LinkState>& states) {
    for (const auto& [node_index, state] : states) {
      Link& link = get_or_create_link(node_index);
      link.get_protocol().restore_state(state);
      link.flush();
    }
  }

  LinkContext& get_context() { return context_; }

 private:
  bool is_peer(int node_index) const {
    return node_index >= 0 && node_index < std::ssize(links_) && node_index != config_.node_index;
  }

  Link& get_or_create_link(int node_index) {
    LIBRA_ASSERT(is_peer(node_index));
    if (!links_[node_index]) {
      links_[node_index] = std::make_unique<Link>(context_, node_index);
      const std::lock_guard lock(linked_nodes_mutex_);
      linked_nodes_.insert(std::lower_bound(linked_nodes_.begin(), linked_nodes_.end(), node_index), node_index);
    }
    return *links_[node_index];
  }

  std::shared_ptr<void> create_connector(int node_index, std::uint64_t generation) {
    const auto adopt = [this, node_index](Connection connection) {
      links_[node_index]->adopt_connection(std::move(connection));
    };
    return std::make_shared<Connector>(context_.loop, config_.listener->get_key(), config_.node_addresses[node_index],
                                       ConnectionIdentity{config_.channel, config_.node_index, node_index, generation},
                                       Connector::select_start_delay(generation), Connector::Handlers{adopt});
  }

  void accept_connection(Connection connection) {
    const int source_node = connection.identity.source_node;
    if (!is_peer(source_node)) return;
    get_or_create_link(source_node).adopt_connection(std::move(connection));
  }

  LinkSetConfig config_;
  LinkContext context_;
  std::vector<std::unique_ptr<Link>> links_;  // By node index; null until first use.
  std::vector<Link*> dirty_links_;
  mutable std::mutex linked_nodes_mutex_;  // Held for writes, and for reads by other threads.
  std::vector<int> linked_nodes_;
  Listener::Subscription subscription_;
};

LinkSet::LinkSet(EventLoop& loop, LinkSetConfig config, MessageHandler handler)
    : implementation_(std::make_unique<Implementation>(loop, std::move(config), std::move(handler))) {}

LinkSet::~LinkSet() = default;

void LinkSet::send(int node_index, ByteView header, ByteView payload) {
  const MutableByteView message = append_message(node_index, header.size() + payload.size());
  std::copy(payload.begin(), payload.end(), std::copy(header.begin(), header.end(), message.begin()));
}

MutableByteView LinkSet::append_message(int node_index, std::size_t byte_count) {
  return implementation_->append_message(node_index, byte_count);
}

void LinkSet::flush() { implementation_->flush(); }

std::size_t LinkSet::get_queued_byte_count(int node_index) const {
  return implementation_->get_queued_byte_count(node_index);
}

std::size_t LinkSet::get_queued_byte_count() const { return implementation_->get_context().queued_byte_count; }

bool LinkSet::is_acknowledged() const { return implementation_->is_acknowledged(); }

bool LinkSet::is_acknowledged(int node_index) const { return implementation_->is_acknowledged(node_index); }

std::vector<int> LinkSet::list_linked_nodes() const { return implementation_->list_linked_nodes(); }

const LinkCounters& LinkSet::get_counters() const { return implementation_->get_context().counters; }

std::map<int, LinkState> LinkSet::save_state() const { return implementation_->save_state(); }

void LinkSet::restore_state(const std::map<int, LinkState>& states) { implementation_->restore_state(states); }

}  // namespace libra
