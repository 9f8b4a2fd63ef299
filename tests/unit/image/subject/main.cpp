// Usage: image_subject SCENARIO
#include <unistd.h>

#include <thread>

#include "base/signal_blocker.h"
#include "image/image_protocol.h"
#include "image/image_service.h"
#include "image/restorer.h"
#include "unit/image/subject/scenario.h"

std::map<std::string, void (*)()>& get_scenarios() {
  static std::map<std::string, void (*)()> scenarios;
  return scenarios;
}

void fail_check(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: %s is false\n", file, line, condition);
  std::_Exit(EXIT_FAILURE);
}

void wait_for_test() {
  char byte = 'w';
  REQUIRE(::write(STDOUT_FILENO, &byte, 1) == 1);
  REQUIRE(::read(STDIN_FILENO, &byte, 1) == 1);
}

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int /*argument_count*/, char** arguments) {
  if (arguments[0] == std::string(libra::kRestorerProcessName)) return libra::run_restorer();
  {
    const libra::SignalBlocker blocker;
    std::thread(libra::create_image_service([] {})).detach();
  }
  get_scenarios().at(arguments[1])();
}
