#include "deadlock/survey_tree.h"

#include <algorithm>
#include <utility>

namespace libra {
namespace {

constexpr int kRadix = 8;

}  // namespace

struct SurveyTree::Message {
  enum class Kind : std::uint8_t { kAlert, kCommand, kReports, kLastReports };

  Kind kind = Kind::kAlert;
  SurveyId id;
  SurveyCommand command;
  std::vector<WaitReport> reports;

  LIBRA_FIELDS(kind, id, command, reports)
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
  auto message = decode<Message>(bytes);
  if (message.kind == Message::Kind::kAlert) return raise_alert();
  if (message.kind != Message::Kind::kCommand) {
    return add_reports(message.id, std::move(message.reports), message.kind == Message::Kind::kLastReports);
  }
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
  run_local_command(command,
                    [this, id](std::vector<WaitReport> reports) { add_reports(id, std::move(reports), true); });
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

void SurveyTree::add_reports(SurveyId id, std::vector<WaitReport> reports, bool is_last) {
  Survey& survey = surveys_.at(id);
  std::move(reports.begin(), reports.end(), std::back_inserter(survey.reports));
  if (!is_last || --survey.missing_part_count > 0) return;
  Survey finished = std::move(surveys_.extract(id).mapped());
  finished.handler(std::move(finished.reports));
}

// A message holds less than twice kMaxWaitReportSize.
void SurveyTree::send_reports(SurveyId id, std::vector<WaitReport> reports) {
  Message message{Message::Kind::kReports, id};
  std::size_t byte_count = 0;
  for (WaitReport& report : reports) {
    byte_count += encode(report).size();
    message.reports.push_back(std::move(report));
    if (byte_count < kMaxWaitReportSize) continue;
    host_.send_message(get_parent(id.first), encode(message));
    message.reports.clear();
    byte_count = 0;
  }
  message.kind = Message::Kind::kLastReports;
  host_.send_message(get_parent(id.first), encode(message));
}

}  // namespace libra
