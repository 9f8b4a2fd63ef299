// The output of one block, which must equal an undisturbed run's after any fault.
#pragma once

#include <cstdio>
#include <filesystem>

#include "model.h"

namespace audit {

// Each step appends "STEP STATE" to a buffered stream, and overwrites the step count in the file's first line. Every
// 50th step also creates a file that must not exist yet.
class History {
 public:
  History(const std::filesystem::path& directory, const Model& model);
  History(const History&) = delete;
  ~History();

  void write_step() const;

 private:
  void write_step_count() const;

  const Model& model_;
  std::filesystem::path path_;
  int header_descriptor_;
  std::FILE* stream_;
};

}  // namespace audit
