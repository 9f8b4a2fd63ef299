// A member's side of image/process_tree.h.
#include "image/capture/deadline_translation.h"
#include "image/capture/interrupted_call.h"
#include "image/capture/process_saver.h"
#include "image/renewal.h"

namespace libra::image {

// A TreeFunction.
extern "C" [[gnu::visibility("default")]] void libra_serve_tree_request(int descriptor, ucontext_t& context,
                                                                        void (*prepare_thaw)()) {
  InterruptedCall call(context, {});
  mark_library_socket(descriptor);
  if (ImageSocket socket{FileDescriptor(descriptor)}; !refuse_unsupported_process(socket)) {
    ProcessSaver({}, prepare_thaw, /*is_rank=*/false).run_round(socket, 0);
    update_translated_deadline();
  }
  call.finish();
}

}  // namespace libra::image
