// Transfers, packing and construction of derived datatypes. Each layout selects BYTES of doubles from a larger array.
#include <array>

#include "cases.h"
#include "common/buffer.h"
#include "ping_pong.h"

namespace benchmarks {
namespace {

// `offsets` has the index of each selected double, in the order of the type map.
struct Layout {
  MPI_Datatype datatype = MPI_DATATYPE_NULL;
  std::vector<int> offsets;

  void append_block(int start, int length) {
    for (int index = 0; index < length; ++index) offsets.push_back(start + index);
  }
};

Layout create_vector(int word_count, int block_length) {
  Layout layout;
  block_length = std::clamp(word_count, 1, block_length);
  const int block_count = word_count / block_length;
  MPI_Type_vector(block_count, block_length, 2 * block_length, MPI_DOUBLE, &layout.datatype);
  for (int block = 0; block < block_count; ++block) layout.append_block(2 * block * block_length, block_length);
  return layout;
}

// Blocks of 1 to 32 doubles with gaps of 1 to 8.
Layout create_indexed(int word_count, std::uint64_t seed) {
  Layout layout;
  std::vector<int> lengths;
  std::vector<int> starts;
  for (int start = 0; std::ssize(layout.offsets) < word_count;) {
    const std::uint64_t hash = compute_hash(seed, starts.size());
    lengths.push_back(std::min<int>(1 + hash % 32, word_count - layout.offsets.size()));
    starts.push_back(start);
    layout.append_block(start, lengths.back());
    start += lengths.back() + 1 + hash / 32 % 8;
  }
  MPI_Type_indexed(starts.size(), lengths.data(), starts.data(), MPI_DOUBLE, &layout.datatype);
  return layout;
}

// Three doubles and one 64-bit integer from each record of six words.
Layout create_records(int word_count) {
  constexpr int kRecordWordCount = 6;
  constexpr int kIntegerOffset = 4;
  const std::array lengths = {3, 1};
  const std::array<MPI_Aint, 2> displacements = {0, kIntegerOffset * sizeof(double)};
  const std::array<MPI_Datatype, 2> members = {MPI_DOUBLE, MPI_INT64_T};
  const int record_count = (word_count + 3) / 4;
  MPI_Datatype fields = MPI_DATATYPE_NULL;
  MPI_Datatype record = MPI_DATATYPE_NULL;
  Layout layout;
  MPI_Type_create_struct(2, lengths.data(), displacements.data(), members.data(), &fields);
  MPI_Type_create_resized(fields, 0, kRecordWordCount * sizeof(double), &record);
  MPI_Type_contiguous(record_count, record, &layout.datatype);
  MPI_Type_free(&record);
  MPI_Type_free(&fields);
  for (int index = 0; index < record_count; ++index) {
    layout.append_block(index * kRecordWordCount, lengths[0]);
    layout.append_block(index * kRecordWordCount + kIntegerOffset, lengths[1]);
  }
  return layout;
}

// Parameters: BYTES[:column|rows|indexed|struct].
Layout create_layout(Trial& trial) {
  constexpr int kRowLength = 64;
  const int word_count = trial.parse_byte_count_as_words();
  const std::string_view name = trial.parse_choice({"column", "rows", "indexed", "struct"});
  if (name == "indexed") return create_indexed(word_count, trial.get_seed());
  if (name == "struct") return create_records(word_count);
  return create_vector(word_count, name == "rows" ? kRowLength : 1);
}

class TypedArrays {
 public:
  explicit TypedArrays(Trial& trial)
      : layout_(create_layout(trial)),
        outgoing_(layout_.offsets.empty() ? 0 : layout_.offsets.back() + 1),
        incoming_(outgoing_.size()) {
    MPI_Type_commit(&layout_.datatype);
  }
  TypedArrays(const TypedArrays&) = delete;
  ~TypedArrays() { MPI_Type_free(&layout_.datatype); }

  MPI_Datatype get_datatype() const { return layout_.datatype; }
  double* get_incoming() const { return incoming_.data(); }

  const double* write_outgoing(const Payload& payload) const {
    payload.visit_words(layout_.offsets.size(),
                        [&](int index, double word) { outgoing_[layout_.offsets[index]] = word; });
    return outgoing_.data();
  }

  std::int64_t count_mismatches(const Payload& payload) const {
    std::int64_t mismatch_count = 0;
    payload.visit_words(layout_.offsets.size(),
                        [&](int index, double word) { mismatch_count += incoming_[layout_.offsets[index]] != word; });
    return mismatch_count;
  }

 private:
  Layout layout_;
  Buffer outgoing_;
  Buffer incoming_;
};

void run_typed_ping_pong(Trial& trial) {
  const TypedArrays arrays(trial);
  const auto send = [&](int peer, const Payload& payload) {
    MPI_Send(arrays.write_outgoing(payload), 1, arrays.get_datatype(), peer, 0, MPI_COMM_WORLD);
  };
  measure_ping_pong(trial, send, [&](int peer, const Payload& payload) {
    MPI_Recv(arrays.get_incoming(), 1, arrays.get_datatype(), peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    trial.add_errors(arrays.count_mismatches(payload));
  });
}

// Packs and unpacks through `datatype`, and returns the number of wrong words.
std::int64_t copy_by_packing(const TypedArrays& arrays, MPI_Datatype datatype, std::vector<char>& packed,
                             const Payload& payload) {
  int packed_size = 0;
  int position = 0;
  MPI_Pack(arrays.write_outgoing(payload), 1, datatype, packed.data(), packed.size(), &packed_size, MPI_COMM_WORLD);
  MPI_Unpack(packed.data(), packed.size(), &position, arrays.get_incoming(), 1, datatype, MPI_COMM_WORLD);
  return arrays.count_mismatches(payload) + (position != packed_size);
}

// With kCreatesDatatype, each step also builds, commits and frees a datatype, as a program with changing shapes does.
template <bool kCreatesDatatype>
void run_pack(Trial& trial) {
  const TypedArrays arrays(trial);
  int packed_size = 0;
  MPI_Pack_size(1, arrays.get_datatype(), MPI_COMM_WORLD, &packed_size);
  std::vector<char> packed(packed_size + 1);
  const double mean_us = trial.measure_mean_us([&](const Step& step) {
    MPI_Datatype datatype = arrays.get_datatype();
    if (kCreatesDatatype) MPI_Type_contiguous(1, arrays.get_datatype(), &datatype);
    if (kCreatesDatatype) MPI_Type_commit(&datatype);
    trial.add_errors(copy_by_packing(arrays, datatype, packed, {step, 0}));
    if (kCreatesDatatype) MPI_Type_free(&datatype);
  });
  trial.record_metric("mean_us", mean_us);
}

}  // namespace

CaseTable get_datatype_cases() {
  return {{"typed", run_typed_ping_pong}, {"pack", run_pack<false>}, {"commit", run_pack<true>}};
}

}  // namespace benchmarks
