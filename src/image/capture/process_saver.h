// Runs the rounds of image_protocol.h for this process, and continues one in the process that is restored from its
// image.
#pragma once

#include "image/capture/image_output.h"
#include "image/capture/image_tables.h"
#include "image/capture/refusal.h"
#include "image/capture/tree_client.h"

namespace libra::image {

// A process has at most one object at a time.
class ProcessSaver {
 public:
  // Another member of the rank's tree gets its inheritance from the rank.
  ProcessSaver(const Inheritance& inheritance, void (*prepare_thaw)(), bool is_rank = true);
  ProcessSaver(const ProcessSaver&) = delete;
  ProcessSaver& operator=(const ProcessSaver&) = delete;
  ~ProcessSaver();

  // Call it after kFreeze or, with `is_hold`, after kHold. Returns once the other threads run again.
  void run_round(ImageSocket& socket, std::uint64_t round, bool is_hold = false);

 private:
  // A save has up to five files open at a time, and a restore needs as many.
  static constexpr std::size_t kReservedDescriptorCount = 6;

  // The main thread of a restored process starts here, on the restorer's stack.
  [[noreturn]] static void enter_restored_process(const Handover& handover);

  void serve_frozen_process();
  void hold_frozen_process();
  void handle_adoption();
  void receive_inheritance();
  void inspect_process(ImageTables& tables);
  void capture_process(ImageTables& tables, const ImageSocket::Delivery& request);
  void finish_restore();
  void resume_tree(int tree_socket);
  void wait_for_thaw();
  void update_inheritance();
  [[noreturn]] void abandon_restore() const;
  void send_answer(ImageMessageKind kind, std::uint64_t byte_count) const;
  void reserve_descriptors();
  void release_descriptors() const;

  Inheritance inheritance_;
  void (*prepare_thaw_)();
  bool is_rank_;
  const ProcessHooks* hooks_;  // null without the preloaded library
  const HostFingerprint host_ = read_host_fingerprint();
  FileDescriptor task_directory_;
  std::array<int, kReservedDescriptorCount> reserved_descriptors_{};
  ImageOutput output_;
  // These belong to the current round.
  ImageSocket* socket_ = nullptr;
  std::optional<TreeClient> tree_client_;
  std::uint64_t round_ = 0;
  Refusal refusal_;
  const Handover* handover_ = nullptr;
  int restore_socket_ = -1;  // Handover::image_socket
};

// If this process can never be saved, sends the cause and returns true.
bool refuse_unsupported_process(const ImageSocket& socket);

}  // namespace libra::image
