// A scenario sets up some state, lets the test save and restore the process, and checks the state.
#pragma once

#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>

#define REQUIRE(condition) ((condition) ? void() : fail_check(#condition, __FILE__, __LINE__))

#define SCENARIO(name)                                                              \
  static void run_##name();                                                         \
  static const bool has_##name = get_scenarios().emplace(#name, run_##name).second; \
  static void run_##name()

std::map<std::string, void (*)()>& get_scenarios();

[[noreturn]] void fail_check(const char* condition, const char* file, int line);

// Tells the test that it may save the process, and returns when the test says so.
void wait_for_test();
