// One transfer of a move, over a link of its own from the old host (index 0) to the new one (index 1).
//
//   sender                        receiver
//   TransferOffer                 TransferReply           or TransferResult with an error, at any time
//   TransferPiece, with bytes     PieceReceipt            the files in order
//   KnownPiece                    PieceReceipt            instead of bytes that were sent ahead
//   TransferEnd                   TransferResult          checkpoint files are durable, and nodes are held
#pragma once

#include <variant>

#include "image/host_fingerprint.h"
#include "network/link_set.h"

namespace libra {

inline constexpr int kTransferSenderIndex = 0;
inline constexpr int kTransferReceiverIndex = 1;
inline constexpr std::uint64_t kKnownPieceSeed = 1;

// The passes over a process image. Pages that change between the first two would only be sent twice.
enum class TransferPass : std::uint8_t {
  kScan,   // sends no page
  kAhead,  // sends those that the scan has seen
  kFinal,  // sends all others
};

enum class TransferFileKind : std::uint8_t {
  kCheckpoint,  // it goes to `path` below --checkpoint-dir, unless it is there
  kProcess,     // the image of `rank`.
  kNodeRecord,  // of the node that starts at `rank`. Its processes are complete in this transfer
};

struct TransferFile {
  TransferFileKind kind = TransferFileKind::kCheckpoint;
  std::uint64_t byte_count = 0;
  std::string path;
  int rank = 0;

  LIBRA_FIELDS(kind, byte_count, path, rank)
};

struct TransferOffer {
  std::string build_identity;
  HostFingerprint fingerprint;
  std::vector<TransferFile> files;
  TransferPass pass = TransferPass::kScan;

  LIBRA_FIELDS(build_identity, fingerprint, files, pass)
};

struct TransferReply {
  // By index: the checkpoint files that the receiver has, and the processes of which it has the pages sent ahead.
  std::set<int> present_files;

  LIBRA_FIELDS(present_files)
};

struct TransferPiece {
  int file_index = 0;
  std::uint64_t offset = 0;

  LIBRA_FIELDS(file_index, offset)
};

struct KnownPiece {
  TransferPiece piece;
  std::uint64_t ahead_offset = 0;
  std::uint32_t byte_count = 0;
  std::uint64_t checksum = 0;  // of the whole piece, so that a collision of two pages' checksums fails the transfer

  LIBRA_FIELDS(piece, ahead_offset, byte_count, checksum)
};

struct PieceReceipt {
  std::uint64_t byte_count = 0;

  LIBRA_FIELDS(byte_count)
};

struct TransferEnd {
  LIBRA_FIELDS()
};

struct TransferResult {
  std::string error_text;

  LIBRA_FIELDS(error_text)
};

using TransferMessage =
    std::variant<TransferOffer, TransferReply, TransferPiece, KnownPiece, PieceReceipt, TransferEnd, TransferResult>;

}  // namespace libra
