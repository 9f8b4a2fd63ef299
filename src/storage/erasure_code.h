// A systematic Reed-Solomon code over GF(2^8) with a Cauchy matrix, computed by ISA-L. A stripe is one piece of each
// fragment; its pieces have equal sizes and are consecutive in memory.
#pragma once

#include <vector>

#include "base/bytes.h"

namespace libra::storage {

inline constexpr int kMaxFragmentCount = 255;

// Computes pieces as linear combinations of data_count others.
class ErasureCode {
 public:
  // From the data pieces to the parity pieces.
  static ErasureCode create_encoder(int data_count, int fragment_count);
  // From the pieces of `fragment_indices`, of which there are data_count distinct ones, to the data pieces.
  static ErasureCode create_decoder(const std::vector<int>& fragment_indices);

  void compute_pieces(ByteView input, MutableByteView output) const;

 private:
  // `matrix` has a row of `input_count` coefficients for each output piece.
  ErasureCode(int input_count, std::vector<unsigned char> matrix);

  int input_count_;
  int output_count_;
  std::vector<unsigned char> tables_;
};

}  // namespace libra::storage
