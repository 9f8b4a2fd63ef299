// FragmentEncoder and ShardAssembler, which are each other's inverse.
#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "storage/fragment_encoder.h"
#include "storage/shard_assembler.h"
#include "support/property.h"

namespace libra::storage {
namespace {

// Half of the shards are smooth doubles, which compress.
Bytes draw_shard(std::size_t max_size) {
  Bytes shard(draw_integer(0, 3) == 0 ? draw_integer(0, 2) : draw_integer(0, static_cast<std::int64_t>(max_size)));
  std::mt19937_64 random(draw_integer(0, 1000));
  const bool is_smooth = draw_integer(0, 1) == 0;
  for (std::size_t offset = 0; offset < shard.size(); offset += sizeof(double)) {
    const std::uint64_t word = is_smooth ? std::bit_cast<std::uint64_t>(1e6 + static_cast<double>(offset)) : random();
    std::memcpy(&shard[offset], &word, std::min(sizeof word, shard.size() - offset));
  }
  return shard;
}

struct EncodedNode {
  EncodedNode() {
    const int data_count = static_cast<int>(draw_integer(1, 8));
    fragments.resize(data_count + draw_integer(0, 4));
    checkpoint.block_size = draw_integer(0, 1) == 0 ? draw_integer(1, 64) : 16 * kKiB;
    encoder.emplace(data_count, static_cast<int>(fragments.size()), checkpoint.block_size,
                    [&](int index, ByteView piece) { codec::write_bytes(fragments[index], piece); });
    for (std::int64_t count = draw_integer(1, 4); count > 0; --count) {
      shards.push_back(draw_shard(12 * checkpoint.block_size));
      append_shard(shards.back());
    }
    checkpoint.mapping_rank_counts = {checkpoint.get_rank_count()};
    checkpoint.fragment_sets[0] = encoder->finish(1);
    checkpoint.check_fields();
  }

  void append_shard(ByteView shard) {
    ShardDigest& digest = checkpoint.shards.emplace_back();
    encoder->begin_shard();
    do {
      const ByteView block = codec::read_bytes(shard, std::min<std::size_t>(shard.size(), checkpoint.block_size));
      encoder->append_block(block, draw_integer(0, 7) > 0);
      if (!block.empty()) digest.append_block(block);
    } while (!shard.empty());
  }

  std::vector<FileId> draw_sources() const {
    std::vector<FileId> files = checkpoint.list_fragments(0);
    while (files.size() > checkpoint.fragment_sets.at(0).data_count)
      files.erase(files.begin() + draw_integer(0, std::ssize(files) - 1));
    return files;
  }

  Bytes rebuild_shard(int rank, const std::vector<FileId>& files) const {
    ShardAssembler assembler(checkpoint, rank, files);
    Bytes shard;
    for (std::size_t index = 0; index < assembler.get_stripe_count(); ++index) {
      const ByteRange range = assembler.get_range(index);
      Bytes pieces;
      for (const FileId& file : files) {
        ByteView remaining = fragments[file.fragment_index];
        codec::read_bytes(remaining, range.offset);
        codec::write_bytes(pieces, codec::read_bytes(remaining, range.byte_count));
      }
      assembler.append_stripe(pieces, [&](ByteView block) { codec::write_bytes(shard, block); });
    }
    return shard;
  }

  Bytes recompute_fragment(int fragment_index) {
    const auto load_block = [this](int rank, std::uint64_t block_index) {
      const ByteView bytes = ByteView(shards[rank]).subspan(block_index * checkpoint.block_size);
      return bytes.first(std::min<std::size_t>(bytes.size(), checkpoint.block_size));
    };
    Bytes fragment;
    for (std::size_t index = 0; index < encoder->get_stripe_count(); ++index)
      codec::write_bytes(fragment, encoder->recompute_piece(fragment_index, index, load_block));
    return fragment;
  }

  // The shard is either exact or rejected. Returns whether it was rejected.
  bool is_rejected(int rank, const std::vector<FileId>& files) const {
    try {
      RC_ASSERT(rebuild_shard(rank, files) == shards[rank]);
      return false;
    } catch (const Error&) {
      return true;
    }
  }

  CommitRecord checkpoint;
  std::vector<Bytes> shards;
  std::vector<Bytes> fragments;
  std::optional<FragmentEncoder> encoder;
};

TEST(Fragments, AnyDataCountOfThemRestoreEveryShard) {
  int compressed_count = 0;
  check_property(1000, [&] {
    const EncodedNode node;
    for (int index = 0; index < std::ssize(node.fragments); ++index)
      RC_ASSERT(node.fragments[index].size() == node.checkpoint.get_digest({0, index}).byte_count);
    for (int rank = 0; rank < node.checkpoint.get_rank_count(); ++rank) {
      RC_ASSERT(node.rebuild_shard(rank, node.draw_sources()) == node.shards[rank]);
      compressed_count += node.checkpoint.fragment_sets.at(0).encoded_sizes[rank] < node.shards[rank].size() ? 1 : 0;
    }
  });
  EXPECT_GT(compressed_count, 50);
}

TEST(Fragments, RecomputedPiecesEqualTheEmittedOnes) {
  check_property(300, [&] {
    EncodedNode node;
    for (int index = 0; index < std::ssize(node.fragments); ++index)
      RC_ASSERT(node.recompute_fragment(index) == node.fragments[index]);
  });
}

TEST(Fragments, RecomputingFromAChangedShardFails) {
  check_property(300, [&] {
    EncodedNode node;
    if (node.shards[0].empty()) return;
    node.shards[0][draw_integer(0, std::ssize(node.shards[0]) - 1)] ^= std::byte{1};
    const auto recompute_all = [&] {
      for (int index = 0; index < std::ssize(node.fragments); ++index) node.recompute_fragment(index);
    };
    RC_ASSERT_THROWS_AS(recompute_all(), Error);
  });
}

TEST(Fragments, DamagedBytesNeverGiveAnotherShard) {
  int rejected_count = 0;
  check_property(3000, [&] {
    EncodedNode node;
    const std::vector<FileId> files = node.draw_sources();
    Bytes& fragment = node.fragments[files[draw_integer(0, std::ssize(files) - 1)].fragment_index];
    // The first bytes hold a block header.
    const std::int64_t last_offset = std::ssize(fragment) - 1;
    fragment[draw_integer(0, draw_integer(0, 1) == 0 ? last_offset : std::min<std::int64_t>(last_offset, 17))] ^=
        static_cast<std::byte>(draw_integer(1, 255));
    for (int rank = 0; rank < node.checkpoint.get_rank_count(); ++rank)
      rejected_count += node.is_rejected(rank, files) ? 1 : 0;
  });
  EXPECT_GT(rejected_count, 2000);
}

TEST(Fragments, WrongSizesInTheCommitRecordNeverGiveAnotherShard) {
  int rejected_count = 0;
  check_property(2000, [&] {
    EncodedNode node;
    const std::vector<FileId> files = node.draw_sources();
    std::vector<std::uint64_t>& sizes = node.checkpoint.fragment_sets.at(0).encoded_sizes;
    std::uint64_t& size = sizes[draw_integer(0, std::ssize(sizes) - 1)];
    size = draw_integer(1, 2 * static_cast<std::int64_t>(size));
    for (int rank = 0; rank < node.checkpoint.get_rank_count(); ++rank)
      rejected_count += node.is_rejected(rank, files) ? 1 : 0;
  });
  EXPECT_GT(rejected_count, 1000);
}

// Stored fragments must stay decodable, whatever the version of ISA-L. Row J of the Cauchy matrix has the inverses of
// J xor I in GF(2^8) with the polynomial 0x11d: those of 2 and 3 are 0x8e and 0xf4.
TEST(ErasureCode, KeepsTheMatrixOfFormatVersionTwo) {
  const Bytes data{std::byte{1}, std::byte{0}, std::byte{0}, std::byte{1}};
  Bytes parity(4);
  ErasureCode::create_encoder(2, 4).compute_pieces(data, parity);
  EXPECT_EQ(parity, (Bytes{std::byte{0x8e}, std::byte{0xf4}, std::byte{0xf4}, std::byte{0x8e}}));
}

}  // namespace
}  // namespace libra::storage
