#pragma once

#include "agent/images/image_channels.h"
#include "agent/images/image_context.h"

namespace libra {

// Brings the nodes of this agent back from an image. No rank and no data thread runs before release_nodes().
class ImageRestoration {
 public:
  struct Handlers {
    std::function<void()> on_restored;  // all ranks of this agent
    std::function<void(const std::string& text)> on_refused;
  };

  // Replaces the agent's segments. The image of adopted ranks has only the states of their nodes.
  ImageRestoration(const ImageContext& context, ImageChannels& channels, LoadedImage image, Handlers handlers);

  // Between these two calls the restorers load their memory, but use no file of the job.
  void withhold_files() { are_files_withheld_ = true; }
  void provide_files();
  // Makes the process of `start` the restorer of its rank.
  void prepare_rank_start(RankStart& start);
  void handle_answer(int local_index, const ImageMessage& answer);
  void release_nodes();

 private:
  void start_timer();

  const ImageContext& context_;
  ImageChannels& channels_;
  LoadedImage image_;
  Handlers handlers_;
  bool are_files_withheld_ = false;
  int started_count_ = 0;
  int restored_count_ = 0;
  // Ends the ranks' excuse from heartbeats, so that a stuck restorer is a failure of its rank.
  Timer timer_;
};

}  // namespace libra
