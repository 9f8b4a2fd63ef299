// The Paxos acceptor for the round that ends the current epoch.
//
// Invariant: a vote is sent only once it is durable. A process that finds a record on its disk continues that vote; a
// record of another job or epoch gives it no vote in the current round.
#pragma once

#include "membership/context.h"

namespace libra::membership {

struct VoteRecord {
  std::uint64_t parameter_digest = 0;
  Vote vote;
  std::vector<std::string> peer_addresses;  // for rejoining when no rendezvous address answers

  LIBRA_FIELDS(parameter_digest, vote, peer_addresses)
};

class Acceptor {
 public:
  explicit Acceptor(Context& context) : context_(context) {}

  // Ignores a record that is damaged or belongs to a job with other parameters.
  void load_record(ByteView bytes);
  void begin_epoch(const VoterId& voter, std::vector<std::string> peer_addresses);
  void handle_request(const Header& header, const VoteRequest& request);
  void handle_record_persisted();

  const VoteRecord& get_record() const { return record_; }

 private:
  void persist_and_reply();

  Context& context_;
  VoteRecord record_;
  std::map<int, Member> waiting_proposers_;  // by member index
  bool is_dirty_ = false;
};

}  // namespace libra::membership
