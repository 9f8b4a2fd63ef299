#pragma once

// Compiles a function and its callees for each listed instruction set, selected at load time. Without fused
// multiply-add all versions give the same bits. ThreadSanitizer does not support load-time selection.
#if defined(__x86_64__) && defined(__GNUC__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define COASTAL_VECTORIZED \
  __attribute__((flatten, optimize("fp-contract=off"), target_clones("avx512f", "avx2", "default")))
#else
#define COASTAL_VECTORIZED
#endif
