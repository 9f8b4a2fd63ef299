#include "storage/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/error.h"

namespace libra::storage {
namespace {

constexpr int kTableSizePerCoefficient = 32;

// A row does not depend on `fragment_count`. The first `data_count` rows are the identity.
std::vector<unsigned char> create_generator_matrix(int data_count, int fragment_count) {
  LIBRA_ASSERT(0 < data_count && data_count <= fragment_count && fragment_count <= kMaxFragmentCount);
  std::vector<unsigned char> matrix(fragment_count * data_count);
  ::gf_gen_cauchy1_matrix(matrix.data(), fragment_count, data_count);
  return matrix;
}

// ISA-L has no const parameters.
std::vector<unsigned char*> list_pieces(ByteView stripe, int piece_count) {
  auto* start = const_cast<unsigned char*>(reinterpret_cast<const unsigned char*>(stripe.data()));
  std::vector<unsigned char*> pieces(piece_count);
  for (int index = 0; index < piece_count; ++index) pieces[index] = start + index * (stripe.size() / piece_count);
  return pieces;
}

}  // namespace

ErasureCode ErasureCode::create_encoder(int data_count, int fragment_count) {
  const std::vector<unsigned char> generator = create_generator_matrix(data_count, fragment_count);
  return {data_count, {generator.begin() + data_count * data_count, generator.end()}};
}

ErasureCode ErasureCode::create_decoder(const std::vector<int>& fragment_indices) {
  const int data_count = static_cast<int>(fragment_indices.size());
  const auto generator = create_generator_matrix(data_count, std::ranges::max(fragment_indices) + 1);
  std::vector<unsigned char> rows;
  for (const int index : fragment_indices)
    std::copy_n(generator.begin() + index * data_count, data_count, std::back_inserter(rows));
  std::vector<unsigned char> inverse(rows.size());
  LIBRA_ASSERT(::gf_invert_matrix(rows.data(), inverse.data(), data_count) == 0);
  return {data_count, std::move(inverse)};
}

ErasureCode::ErasureCode(int input_count, std::vector<unsigned char> matrix)
    : input_count_(input_count),
      output_count_(static_cast<int>(matrix.size()) / input_count),
      tables_(kTableSizePerCoefficient * matrix.size()) {
  ::ec_init_tables(input_count_, output_count_, matrix.data(), tables_.data());
}

void ErasureCode::compute_pieces(ByteView input, MutableByteView output) const {
  const std::size_t piece_size = input.size() / input_count_;
  LIBRA_ASSERT(input.size() == piece_size * input_count_ && output.size() == piece_size * output_count_);
  if (output.empty()) return;
  ::ec_encode_data(static_cast<int>(piece_size), input_count_, output_count_,
                   const_cast<unsigned char*>(tables_.data()), list_pieces(input, input_count_).data(),
                   list_pieces(output, output_count_).data());
}

}  // namespace libra::storage
