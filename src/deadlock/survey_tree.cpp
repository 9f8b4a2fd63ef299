#include "deadlock/survey_tree.h"

#include <algorithm>
#include <utility>

namespace libra {
namespace {

constexpr int kRadix = 8;
constexpr std::size_t kMaxFragmentSize = 512 * kKiB;

}  // namespace

struct SurveyTree::Message {
  enum class Kind : std::uint8_t { kAlert, kCommand, kReports, kLastReports };

  Kind kind = Kind::kAlert;
  SurveyId id;
  SurveyCommand command;
  int source_node = 0;
  Bytes fragment;  // of the encoded reports of the source's subtree

  LIBRA_FIELDS(kind, id, command, source_node, fragment)
};

int SurveyTree::get_parent(int root) const {
  return (((node_index_ - root + node_count_) % node_count_ - 1) / kRadix + root) % node_count_;
}

void SurveyTree::start_survey(const SurveyCommand& command, ReportHandler handler) {
  run_survey({node_index_, survey_count_++}, command, std::move(handler));
}

void SurveyTree::raise_alert() {
  if (!std::exchange(has_alert_, true) && node_index_ != 0) host_.send_message(get_parent(0), encode(Message{}));
}

void SurveyTree::handle_message(ByteView bytes) {
  const auto message = decode<Message>(bytes);
  if (message.kind == Message::Kind::kAlert) return raise_alert();
  if (message.kind != Message::Kind::kCommand) return add_fragment(message);
  run_survey(message.id, message.command,
             [this, id = message.id](std::vector<WaitReport> reports) { send_reports(id, std::move(reports)); });
}

void SurveyTree::run_survey(SurveyId id, const SurveyCommand& command, ReportHandler handler) {
  const int root = id.first;
  const int first_child = (node_index_ - root + node_count_) % node_count_ * kRadix + 1;
  const int child_count = std::clamp(node_count_ - first_child, 0, kRadix);
  surveys_[id] = {1 + child_count, {}, std::move(handler)};
  const Bytes message = encode(Message{Message::Kind::kCommand, id, command});
  for (int index = 0; index < child_count; ++index) {
    host_.send_message((first_child + index + root) % node_count_, message);
  }
  run_local_command(command, [this, id](std::vector<WaitReport> reports) {
    surveys_.at(id).batch.add_reports(std::move(reports));
    finish_part(id);
  });
}

void SurveyTree::run_local_command(const SurveyCommand& command, ReportHandler handler) {
  switch (command.kind) {
    case SurveyCommand::Kind::kCollectLongWaits:
      has_alert_ = false;
      return monitor_.collect_long_waits(command.query, std::move(handler));
    case SurveyCommand::Kind::kCollectAllRanks:
      return monitor_.collect_all_ranks(std::move(handler));
    case SurveyCommand::Kind::kRecordVerdicts:
      for (const DeadlockVerdict& verdict : command.verdicts) {
        for (const int rank : verdict.ranks) monitor_.record_deadlock(rank, verdict.text);
      }
      return handler({});
    case SurveyCommand::Kind::kRaiseVerdicts:
      monitor_.raise_deadlocks();
      return handler({});
  }
}

void SurveyTree::add_fragment(const Message& message) {
  Survey& survey = surveys_.at(message.id);
  Bytes& bytes = survey.encoded_reports[message.source_node];
  bytes.insert(bytes.end(), message.fragment.begin(), message.fragment.end());
  if (message.kind != Message::Kind::kLastReports) return;
  survey.batch.add_encoded_reports(std::exchange(bytes, {}));
  finish_part(message.id);
}

void SurveyTree::finish_part(SurveyId id) {
  if (--surveys_.at(id).missing_part_count > 0) return;
  Survey finished = std::move(surveys_.extract(id).mapped());
  finished.handler(finished.batch.take_reports());
}

void SurveyTree::send_reports(SurveyId id, std::vector<WaitReport> reports) {
  const Bytes bytes = encode_reports(std::move(reports));
  for (ByteView rest = bytes; !rest.empty();) {
    const ByteView fragment = rest.first(std::min(rest.size(), kMaxFragmentSize));
    rest = rest.subspan(fragment.size());
    const auto kind = rest.empty() ? Message::Kind::kLastReports : Message::Kind::kReports;
    host_.send_message(get_parent(id.first),
                       encode(Message{kind, id, {}, node_index_, {fragment.begin(), fragment.end()}}));
  }
}

}  // namespace libra
