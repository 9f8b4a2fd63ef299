#include "schedule.h"

#include <regex>
#include <span>
#include <sstream>

#include "base/error.h"

namespace benchmarks {
namespace {

using enum Operation::Kind;

struct Stage {
  bool is_tree;
  int radix;
};

std::vector<Stage> parse_stages(const std::string& text, int host_count) {
  std::vector<Stage> stages;
  double product = 1;
  std::istringstream stream(text);
  for (std::string stage; std::getline(stream, stage, ',');) {
    if (!std::regex_match(stage, std::regex("[tx][1-9][0-9]{0,5}"))) {
      libra::throw_error(libra::ErrorClass::kArgument, "--schedule {}: stage '{}' is not tRADIX or xRADIX", text,
                         stage);
    }
    stages.push_back({stage.front() == 't', std::stoi(stage.substr(1))});
    product *= stages.back().radix;
  }
  if (product == host_count) return stages;
  libra::throw_error(libra::ErrorClass::kArgument, "--schedule {}: the radices multiply to {}, but there are {} hosts",
                     text, product, host_count);
}

// The members of a group are `stride` apart.
void append_stages(Schedule& schedule, std::span<const Stage> stages, int host_index, int stride) {
  if (stages.empty()) return;
  const Stage stage = stages.front();
  const int position = host_index / stride % stage.radix;
  const int leader = host_index - position * stride;
  // The offsets are opposite for sends and receives, so that a host first reads the peer that wrote to it first.
  const auto append_for_others = [&](Operation::Kind kind) {
    for (int offset = 1; offset < stage.radix; ++offset) {
      const int peer_position = (position + (kind == kSend ? offset : stage.radix - offset)) % stage.radix;
      schedule.push_back({kind, leader + peer_position * stride});
    }
  };
  if (stage.is_tree && host_index != leader) {
    schedule.insert(schedule.end(), {{kSend, leader}, {kReceiveResult, leader}});
    return;
  }
  if (!stage.is_tree) append_for_others(kSend);
  append_for_others(kReceiveAndAdd);
  append_stages(schedule, stages.subspan(1), host_index, stride * stage.radix);
  if (stage.is_tree) append_for_others(kSend);
}

}  // namespace

Schedule parse_schedule(const std::string& text, int host_index, int host_count) {
  Schedule schedule;
  append_stages(schedule, parse_stages(text, host_count), host_index, 1);
  return schedule;
}

}  // namespace benchmarks
