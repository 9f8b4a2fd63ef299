// The restorer's side of image_protocol.h.
#pragma once

namespace libra {

// Turns this process, which must have one thread, into the one of the image that the agent sends. Returns an exit
// status if it cannot. Throws Error if there is no agent.
int run_restorer();

}  // namespace libra
