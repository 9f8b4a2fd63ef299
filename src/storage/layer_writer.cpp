#include "storage/layer_writer.h"

#include <algorithm>
#include <ranges>

namespace libra::storage {
namespace {

// Below this share of unchanged pages in the sample, hashing all pages costs about as much as it saves.
constexpr std::uint64_t kMinSampleShareInverse = 8;

bool is_located(const Page& page) { return page.layer != Page::kNoLayer; }

}  // namespace

void LayerWriter::start_save(Version version, std::vector<FilePart> shards, ReportHandler handler) {
  save_ = {version};
  shards_ = std::move(shards);
  handler_ = std::move(handler);
  selector_.select_holders(count_shard_bytes(), [this](HolderSelection selection) {
    selection_ = std::move(selection);
    store_shards();
  });
}

void LayerWriter::store_shards() {
  const std::uint64_t byte_count = count_shard_bytes();
  if (byte_count < options_.min_base_size) return send_whole_shards();
  if (confirmed_save_.pages.empty()) return send_whole_shards_and_hash();
  if (byte_count >= PageHasher::kSamplePeriod * options_.min_base_size)
    return hash_shards(true, [this] { evaluate_sample(); });
  confirmed_save_.is_sample ? send_whole_shards_and_hash() : hash_shards(false, [this] { plan_save(); });
}

void LayerWriter::check_is_not_abandoned() const {
  if (is_abandoned_) throw_error(ErrorClass::kOther, "{}", kAbandonedSaveText);
}

void LayerWriter::hash_shards(bool is_sample, Continuation continuation) {
  save_.pages.assign(shards_.size(), {});
  save_.is_sample = is_sample;
  digests_.assign(shards_.size(), {});
  for (std::size_t index = 0; index < shards_.size(); ++index) hashers_[index];
  lanes_.post_paced_task([this, continuation = std::move(continuation)] { hash_next_blocks(continuation); });
}

// Each thread advances one shard.
void LayerWriter::hash_next_blocks(Continuation continuation) {
  if (hashers_.empty() || failure_) {
    hashers_.clear();
    return continuation();
  }
  const int thread_limit = selection_.lane_count > 1 ? environment_.lane_provider->get_thread_limit() : 1;
  const int task_count = std::min({selection_.lane_count, thread_limit, static_cast<int>(hashers_.size())});
  failure_ = environment_.run_locally([&] {
    check_is_not_abandoned();
    environment_.scheduler.run_in_parallel(task_count, task_count, [&](int task_index) {
      auto& [index, hasher] = *std::next(hashers_.begin(), task_index);
      hash_shard_blocks(index, hasher, task_count > 1 ? kMinParallelBlockCount : 1);
    });
  });
  std::erase_if(hashers_, [](const auto& entry) { return entry.second && entry.second->is_at_end(); });
  lanes_.post_paced_task([this, continuation = std::move(continuation)] { hash_next_blocks(continuation); });
}

void LayerWriter::hash_shard_blocks(std::size_t index, std::optional<PageHasher>& hasher, int block_count) {
  const std::optional<int> phase =
      save_.is_sample ? std::optional<int>(options_.get_first_rank() + index) : std::nullopt;
  if (!hasher) hasher.emplace(shards_[index], options_.block_size, options_.page_size, phase);
  for (; block_count > 0 && !hasher->is_at_end(); --block_count) hasher->hash_next_block();
  if (!hasher->is_at_end()) return;
  digests_[index] = hasher->get_digest();
  save_.pages[index] = hasher->take_pages();
  if (!confirmed_save_.pages.empty()) locate_pages(save_.pages[index], confirmed_save_.pages[index]);
}

void LayerWriter::evaluate_sample() {
  std::uint64_t page_count = 0;
  std::uint64_t unchanged_count = 0;
  for (const PageList& pages : save_.pages) {
    page_count += pages.size();
    unchanged_count += std::ranges::count_if(pages, is_located);
  }
  if (unchanged_count * kMinSampleShareInverse < page_count) return send_whole_shards();
  confirmed_save_.is_sample ? send_whole_shards_and_hash() : hash_shards(false, [this] { plan_save(); });
}

// Only the next save needs the hashes, so they are computed while this one waits for the network.
void LayerWriter::send_whole_shards_and_hash() {
  const Continuation join = [this, open_count = std::make_shared<int>(2)] {
    if (--*open_count == 0) report_save();
  };
  send_layer(kTopLayer, shards_, join);
  hash_shards(false, join);
}

void LayerWriter::send_whole_shards() {
  splits_.clear();
  save_.layers.clear();
  send_layer(kTopLayer, shards_, [this] { report_save(); });
}

void LayerWriter::plan_save() {
  if (failure_) return report_save();
  std::map<int, LayerUsage> usages;
  for (const auto& [layer, stored] : confirmed_save_.layers) usages[layer] = stored.usage;
  for (const PageList& pages : save_.pages) {
    for (const Page& page : pages) {
      if (is_located(page)) usages.at(page.layer).matched_byte_count += page.byte_count;
    }
  }
  const LayerPlan plan = plan_layers(usages, count_shard_bytes(), options_.min_base_size);
  for (std::size_t index = 0; index < shards_.size(); ++index)
    splits_.push_back(split_shard(shards_[index], save_.pages[index], plan));
  new_base_ = plan.new_base;
  request_links(plan);
}

void LayerWriter::request_links(const LayerPlan& plan) {
  std::map<int, std::vector<FileLink>> links{{options_.node_index, {}}};  // by node
  for (const auto& [source_layer, layer] : plan.kept_layers) {
    const StoredLayer& source = confirmed_save_.layers.at(source_layer);
    StoredLayer kept{{{}, source.contents.fragment_sets}, {source.usage.byte_count, 0, source.usage.reuse_count + 1}};
    for (const auto& [rank, digest] : source.contents.files) {
      if (!splits_[rank - options_.get_first_rank()].base_layers.contains(layer)) continue;
      kept.contents.files[rank] = digest;
      links[options_.node_index].push_back({{.rank = rank, .layer = source_layer}, layer, digest.byte_count});
    }
    if (kept.contents.files.empty()) continue;
    for (const auto& [first_rank, set] : source.contents.fragment_sets) {
      int index = 0;
      for (const int holder : options_.get_layout().list_holders(options_.node_index, set.holder_positions))
        links[holder].push_back({{first_rank, index++, source_layer}, layer, set.compute_fragment_size()});
    }
    save_.layers[layer] = std::move(kept);
  }
  open_link_count_ = static_cast<int>(links.size());
  has_link_failed_ = false;
  const auto create_request = [&](int node_index) {
    return LinkRequest{confirmed_save_.version, save_.version, links.at(node_index)};
  };
  for (const int holder : links | std::views::keys) {
    if (holder != options_.node_index) send_to_peer(environment_.network, holder, create_request(holder));
  }
  handle_link_result(link_files(create_request(options_.node_index)));
}

Outcome LayerWriter::link_files(const LinkRequest& request) {
  if (request.links.empty()) return std::nullopt;
  may_have_unused_files_ = true;
  return capture_failure([&] { store_.link_files(request.source_version, request.version, request.links); });
}

// An error of the disk is reported by the writes that follow.
void LayerWriter::handle_link_result(const Outcome& failure) {
  has_link_failed_ |= failure.has_value();
  if (--open_link_count_ > 0) return;
  has_link_failed_ ? send_whole_shards() : send_layers(new_base_);
}

void LayerWriter::send_layers(std::optional<int> new_base) {
  std::vector<FilePart> files(splits_.size());
  std::ranges::transform(splits_, files.begin(), new_base ? &ShardSplit::base_file : &ShardSplit::top_file);
  if (!new_base) return send_layer(kTopLayer, files, [this] { report_save(); });
  if (std::ranges::max(files, {}, &FilePart::byte_count).byte_count == 0) return send_layers(std::nullopt);
  may_have_unused_files_ = true;
  send_layer(*new_base, files, [this] { failure_ ? report_save() : send_layers(std::nullopt); });
}

void LayerWriter::send_layer(int layer, const std::vector<FilePart>& files, Continuation continuation) {
  ShardBatch batch{.version = save_.version,
                   .block_size = options_.block_size,
                   .should_write_shards = true,
                   .layer = layer,
                   .holder_positions = selection_.positions,
                   .check_is_needed = [this] { check_is_not_abandoned(); }};
  for (const FilePart& file : files)
    batch.shards.emplace_back([this, file] { return BlockReader(file.file, file.byte_count, options_.block_size); });
  std::vector<std::uint64_t> sizes(files.size());
  std::ranges::transform(files, sizes.begin(), &FilePart::byte_count);
  lanes_.start_batch(
      std::move(batch), sizes, selection_.lane_count,
      [this, layer, continuation = std::move(continuation)](BatchReport report) {
        merge(failure_, std::move(report.failure));
        StoredLayer& stored = save_.layers[layer] = {{std::move(report.digests), std::move(report.fragment_sets)}};
        for (const auto& [rank, digest] : stored.contents.files) stored.usage.byte_count += digest.byte_count;
        if (layer != kTopLayer)
          std::erase_if(stored.contents.files, [](const auto& entry) { return entry.second.byte_count == 0; });
        continuation();
      });
}

void LayerWriter::report_save() {
  const BaseLayer& top = save_.layers[kTopLayer].contents;
  BatchReport report{std::exchange(failure_, std::nullopt), top.files, top.fragment_sets,
                     !selection_.positions.empty()};
  Layering layering;
  for (int index = 0; index < std::ssize(splits_) && !report.failure; ++index) {
    const int rank = options_.get_first_rank() + index;
    if (!splits_[index].base_layers.empty())
      layering.difference_files[rank] = std::exchange(report.digests.at(rank), digests_[index]);
  }
  for (const auto& [layer, stored] : save_.layers) {
    if (layer != kTopLayer) layering.bases[layer] = stored.contents;
  }
  // The offsets of a sample are never used.
  for (std::size_t index = 0; index < save_.pages.size() && splits_.empty(); ++index)
    split_shard(shards_[index], save_.pages[index], {});
  splits_.clear();
  shards_.clear();
  std::exchange(handler_, nullptr)(std::move(report), std::move(layering));
}

void LayerWriter::handle_confirmation(const CommitRecord& checkpoint) {
  confirmed_save_ = std::exchange(save_, {});
  if (!std::exchange(may_have_unused_files_, false)) return;
  store_.remove_checkpoint_files(checkpoint.version, [&](const std::string& name) {
    const auto file = parse_file_name(name);
    return file && file->first.layer != kTopLayer && !checkpoint.find_file(name);
  });
}

std::uint64_t LayerWriter::count_shard_bytes() const {
  std::uint64_t byte_count = 0;
  for (const FilePart& shard : shards_) byte_count += shard.byte_count;
  return byte_count;
}

}  // namespace libra::storage
