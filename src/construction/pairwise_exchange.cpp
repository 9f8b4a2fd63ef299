#include "construction/pairwise_exchange.h"

#include "collective/call.h"
#include "communicator/context.h"
#include "construction/agreement.h"
#include "p2p/engine.h"

namespace libra {

MessagesByRank exchange_messages(const Communicator& communicator, int tag, const MessagesByRank& messages,
                                 const std::vector<int>& sources, ContextId context_offset) {
  Engine& engine = communicator.get_engine();
  const ContextId context = communicator.get_context() + context_offset;
  std::vector<Ref<Request>> requests;
  requests.reserve(messages.size() + sources.size());
  for (const auto& [destination, bytes] : messages) {
    requests.push_back(engine.start_send(wrap_bytes(bytes.data(), std::ssize(bytes)), {context, destination, tag},
                                         SendMode::kLibrary));
  }
  MessagesByRank received_messages;
  for (const int source : sources) {
    const Completion probe = engine.wait_probe({context, source, tag});
    Bytes& bytes = received_messages[probe.source] = Bytes(probe.byte_count);
    requests.push_back(engine.start_receive(wrap_elements(bytes.data(), bytes.size()), {context, probe.source, tag}));
  }
  for (const Ref<Request>& request : requests) finish_request(engine, *request);
  return received_messages;
}

}  // namespace libra
