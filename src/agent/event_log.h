// Events of an agent that have no other visible effect, for tests to wait for.
#pragma once

#include <set>
#include <string>

#include "network/address.h"

namespace libra {

// Appends "PID EVENT VALUE" lines to the file that LIBRA_EVENT_LOG names. Does nothing without that variable.
class EventLog {
 public:
  EventLog();

  void record_event(const char* event, const std::string& value) const;
  // Records "heard ADDRESS" for the first message from each other agent.
  void record_message(const Address& source, const Address& own_address);

 private:
  std::string path_;
  std::set<Address> heard_addresses_;
};

}  // namespace libra
