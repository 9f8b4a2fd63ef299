// The rank's side of image_protocol.h.
#pragma once

#include <functional>

namespace libra {

// Takes the image socket from the environment. Returns the body of a thread that answers the agent until the process
// exits, or nothing if the agent takes no images. That thread must block all signals, and must not be the main thread.
// `prepare_thaw` runs on it at the end of each freeze and restore, under the rules for a Renewal, with 4 free
// descriptors.
std::function<void()> create_image_service(void (*prepare_thaw)());

}  // namespace libra
