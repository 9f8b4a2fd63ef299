#include "agent/images/image_restoration.h"

#include "base/phase_log.h"

namespace libra {

ImageRestoration::ImageRestoration(const ImageContext& context, ImageChannels& channels, LoadedImage image,
                                   Handlers handlers)
    : context_(context),
      channels_(channels),
      image_(std::move(image)),
      handlers_(std::move(handlers)),
      timer_(context.loop, [this] { context_.segments.set_ranks_frozen(false); }) {
  if (!image_.segments.empty()) context_.segments.replace_nodes(std::move(image_.segments));
  context_.segments.set_ranks_frozen(true);
}

void ImageRestoration::provide_files() {
  if (!std::exchange(are_files_withheld_, false) || started_count_ == 0) return;
  start_timer();
  channels_.send_to_all_ranks(ImageMessageKind::kProceed);
}

void ImageRestoration::start_timer() {
  std::uint64_t byte_count = 0;
  for (const ProcessImageFile& process : image_.processes) byte_count += process.byte_count;
  timer_.start_after(compute_image_copy_timeout(byte_count));
}

void ImageRestoration::prepare_rank_start(RankStart& start) {
  if (started_count_++ == 0 && !are_files_withheld_) start_timer();
  start.is_restore = true;
  start.input_position = image_.states.front().input;
  for (const NodeState& state : image_.states) {
    if (state.partial_lines.contains(start.get_rank())) start.partial_lines = state.partial_lines.at(start.get_rank());
  }
  const ProcessImageFile process = std::move(image_.processes[start.local_index]);
  ImageMessage request{.kind = ImageMessageKind::kRestore,
                       .should_wait = are_files_withheld_,
                       .file_offset = process.offset,
                       .byte_count = process.byte_count};
  (process.program_file_directory.empty() ? image_.program_file_directory : process.program_file_directory)
      .copy(request.text.data(), request.text.size() - 1);
  channels_.send_request(start.local_index, request, process.file.get());
}

void ImageRestoration::handle_answer(int local_index, const ImageMessage& answer) {
  if (answer.kind != ImageMessageKind::kRestored) {
    const int rank = context_.segments.get_first_rank() + local_index;
    return handlers_.on_refused(format_text("rank {}: {}", rank, answer.get_text()));
  }
  if (++restored_count_ < context_.segments.get_local_rank_count()) return;
  timer_.cancel();
  record_phase("restored");
  context_.segments.set_ranks_frozen(true);
  handlers_.on_restored();
}

void ImageRestoration::release_nodes() {
  std::vector<RouterState> states;
  states.reserve(image_.states.size());
  for (NodeState& state : image_.states) states.push_back(std::move(state.router));
  context_.routers.start_threads(states);
  for (int index = 0; index < context_.segments.get_local_rank_count(); ++index)
    context_.segments.get_rank_status(index).meter.resume(Clock::now());
  channels_.send_to_all_ranks(ImageMessageKind::kThaw);
  record_phase("running");
  context_.segments.set_ranks_frozen(false);
}

}  // namespace libra
