#include "communicator/balanced_dimensions.h"

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/error.h"

namespace libra {
namespace {

// An int has at most 30 prime factors, so with this many factors at least one is 1, and further ones change nothing.
constexpr int kMaxFactorCount = 31;

std::vector<int> list_divisors(int number) {
  std::vector<int> divisors;
  for (int divisor = 1; divisor <= number / divisor; ++divisor) {
    if (number % divisor != 0) continue;
    divisors.push_back(divisor);
    if (divisor != number / divisor) divisors.push_back(number / divisor);
  }
  std::sort(divisors.begin(), divisors.end());
  return divisors;
}

bool is_power_at_most(int base, int exponent, int limit) {
  std::int64_t power = 1;
  while (exponent-- > 0 && power <= limit) power *= base;
  return power <= limit;
}

// A branch-and-bound search over nondecreasing factors. It tries larger factors first, so the first result of each
// spread wins the tie.
class FactorSearch {
 public:
  FactorSearch(int product, int factor_count) : divisors_(list_divisors(product)), best_spread_(product) {
    extend_factors(product, factor_count);
  }

  const std::vector<int>& get_best_factors() const { return best_factors_; }

 private:
  void extend_factors(int product, int factor_count) {
    if (factor_count == 1) return complete_factors(product);
    // The largest factor is at least the geometric mean of the remaining ones.
    if (!factors_.empty() && is_spread_exceeded(product, factor_count)) return;
    const auto first = std::lower_bound(divisors_.begin(), divisors_.end(), factors_.empty() ? 1 : factors_.back());
    auto last = std::partition_point(first, divisors_.end(),
                                     [&](int divisor) { return is_power_at_most(divisor, factor_count, product); });
    while (last != first) {
      const int factor = *--last;
      if (product % factor != 0) continue;
      factors_.push_back(factor);
      extend_factors(product / factor, factor_count - 1);
      factors_.pop_back();
    }
  }

  bool is_spread_exceeded(int product, int factor_count) const {
    const std::int64_t max_factor = std::int64_t{factors_.front()} + best_spread_ - 1;
    return max_factor < product && is_power_at_most(static_cast<int>(max_factor), factor_count, product - 1);
  }

  void complete_factors(int largest_factor) {
    const int spread = factors_.empty() ? 0 : largest_factor - factors_.front();
    if (spread >= best_spread_) return;
    best_spread_ = spread;
    best_factors_ = factors_;
    best_factors_.push_back(largest_factor);
  }

  std::vector<int> divisors_;
  std::vector<int> factors_;
  std::vector<int> best_factors_;
  int best_spread_;
};

// Returns the product of the factors that replace the zeros of `sizes`.
int divide_by_fixed_sizes(int rank_count, std::span<const int> sizes) {
  if (rank_count <= 0) throw_error(ErrorClass::kArgument, "nnodes={} is not positive", rank_count);
  int quotient = rank_count;
  for (std::size_t axis = 0; axis < sizes.size(); ++axis) {
    if (sizes[axis] < 0) throw_error(ErrorClass::kDimensions, "dims[{}]={} is negative", axis, sizes[axis]);
    if (sizes[axis] == 0) continue;
    if (quotient % sizes[axis] != 0) {
      throw_error(ErrorClass::kDimensions, "nnodes={} is not a multiple of the product of dims up to dims[{}]={}",
                  rank_count, axis, sizes[axis]);
    }
    quotient /= sizes[axis];
  }
  return quotient;
}

}  // namespace

void fill_balanced_dimensions(int rank_count, std::span<int> sizes) {
  const int product = divide_by_fixed_sizes(rank_count, sizes);
  const int zero_count = static_cast<int>(std::count(sizes.begin(), sizes.end(), 0));
  if (zero_count == 0) {
    if (product == 1) return;
    throw_error(ErrorClass::kDimensions, "dims has no zero and its product {} is not nnodes={}", rank_count / product,
                rank_count);
  }
  const FactorSearch search(product, std::min(zero_count, kMaxFactorCount));
  auto factor = search.get_best_factors().rbegin();
  for (int& size : sizes) {
    if (size == 0) size = factor == search.get_best_factors().rend() ? 1 : *factor++;
  }
}

}  // namespace libra
