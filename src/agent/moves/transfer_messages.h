// One transfer of a move, from the old host (index 0) to the new one (index 1). It has a link for its control messages,
// and up to kMaxTransferLaneCount lanes: links that take the next chunk of the files whenever their window has space.
//
//   link      sender                           receiver
//   control   TransferOffer                    TransferReply, or TransferResult with an error
//   lane      DataPiece, with its payload      PieceReceipt, or TransferResult with an error
//   lane      KnownPiece or BlankPiece         the same
//   control   TransferEnd, after all receipts  TransferResult: checkpoint files are durable, and nodes are held
#pragma once

#include <set>
#include <variant>

#include "image/host_fingerprint.h"
#include "network/link_set.h"
#include "storage/block_compression.h"

namespace libra {

inline constexpr int kTransferSenderIndex = 0;
inline constexpr int kTransferReceiverIndex = 1;
// Between virtual machines one connection carries 100 to 200 MB/s, and 15 carry 500 (journal/move-pause.md).
inline constexpr int kMaxTransferLaneCount = 16;
inline constexpr std::uint64_t kKnownPieceSeed = 1;

inline LinkSetConfig select_transfer_lane(LinkSetConfig control_link, int lane_index) {
  control_link.channel.epoch += 1 + lane_index;
  return control_link;
}

// The passes over a process image. Pages that change between the first two would only be sent twice.
enum class TransferPass : std::uint8_t {
  kScan,   // sends no page, and has the receiver allocate the memory for the final pass
  kAhead,  // sends those that the scan has seen
  kFinal,  // sends all others
};

enum class TransferFileKind : std::uint8_t {
  kCheckpoint,  // it goes to `path` below --checkpoint-dir, unless it is there
  kProgram,     // the same, unless it is at `original_path`
  kHostFile,    // a large output file of that `original_path`
  kProcess,     // the image of `rank`.
  kNodeRecord,  // of the node that starts at `rank`. Its processes are complete in this transfer
};

struct TransferFile {
  TransferFileKind kind = TransferFileKind::kCheckpoint;
  std::uint64_t byte_count = 0;
  std::string path;
  int rank = 0;
  std::string original_path;

  LIBRA_FIELDS(kind, byte_count, path, rank, original_path)
};

struct TransferOffer {
  std::string build_identity;
  HostFingerprint fingerprint;
  std::vector<TransferFile> files;
  TransferPass pass = TransferPass::kScan;
  int lane_count = 1;

  LIBRA_FIELDS(build_identity, fingerprint, files, pass, lane_count)
};

struct TransferReply {
  // By index: the checkpoint and program files that the receiver has, and the processes of which it has the pages sent
  // ahead.
  std::set<int> present_files;

  LIBRA_FIELDS(present_files)
};

struct FileRange {
  int file_index = 0;
  std::uint64_t offset = 0;
  std::uint32_t byte_count = 0;

  LIBRA_FIELDS(file_index, offset, byte_count)
};

struct DataPiece {
  FileRange range;
  std::optional<storage::BlockEncoding> encoding;

  LIBRA_FIELDS(range, encoding)
};

// Stands for bytes that were sent ahead.
struct KnownPiece {
  FileRange range;
  std::uint64_t ahead_offset = 0;
  std::uint64_t checksum = 0;  // of the whole piece, so that a collision of two pages' checksums fails the transfer

  LIBRA_FIELDS(range, ahead_offset, checksum)
};

// The final pass will write there.
struct BlankPiece {
  FileRange range;

  LIBRA_FIELDS(range)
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

using TransferMessage = std::variant<TransferOffer, TransferReply, DataPiece, KnownPiece, BlankPiece, PieceReceipt,
                                     TransferEnd, TransferResult>;

}  // namespace libra
