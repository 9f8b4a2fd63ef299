#include "image/host_fingerprint.h"

#include <linux/prctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <bit>

#ifdef __x86_64__
#include <cpuid.h>
#endif

#include "base/format.h"

namespace libra {
namespace {

enum CpuidRegister { kEax, kEbx, kEcx, kEdx };

struct InstructionSet {
  const char* name;
  unsigned leaf;
  unsigned subleaf;
  CpuidRegister output;
  unsigned bit;
};

// Images store positions in this table, so entries may only be appended.
constexpr InstructionSet kInstructionSets[] = {
    {"sse3", 1, 0, kEcx, 0},
    {"pclmulqdq", 1, 0, kEcx, 1},
    {"ssse3", 1, 0, kEcx, 9},
    {"fma", 1, 0, kEcx, 12},
    {"cx16", 1, 0, kEcx, 13},
    {"sse4_1", 1, 0, kEcx, 19},
    {"sse4_2", 1, 0, kEcx, 20},
    {"movbe", 1, 0, kEcx, 22},
    {"popcnt", 1, 0, kEcx, 23},
    {"aes", 1, 0, kEcx, 25},
    {"xsave", 1, 0, kEcx, 26},
    {"avx", 1, 0, kEcx, 28},
    {"f16c", 1, 0, kEcx, 29},
    {"rdrand", 1, 0, kEcx, 30},
    {"bmi1", 7, 0, kEbx, 3},
    {"avx2", 7, 0, kEbx, 5},
    {"bmi2", 7, 0, kEbx, 8},
    {"rtm", 7, 0, kEbx, 11},
    {"avx512f", 7, 0, kEbx, 16},
    {"avx512dq", 7, 0, kEbx, 17},
    {"rdseed", 7, 0, kEbx, 18},
    {"adx", 7, 0, kEbx, 19},
    {"avx512ifma", 7, 0, kEbx, 21},
    {"clflushopt", 7, 0, kEbx, 23},
    {"clwb", 7, 0, kEbx, 24},
    {"avx512cd", 7, 0, kEbx, 28},
    {"sha", 7, 0, kEbx, 29},
    {"avx512bw", 7, 0, kEbx, 30},
    {"avx512vl", 7, 0, kEbx, 31},
    {"avx512vbmi", 7, 0, kEcx, 1},
    {"waitpkg", 7, 0, kEcx, 5},
    {"avx512vbmi2", 7, 0, kEcx, 6},
    {"gfni", 7, 0, kEcx, 8},
    {"vaes", 7, 0, kEcx, 9},
    {"vpclmulqdq", 7, 0, kEcx, 10},
    {"avx512vnni", 7, 0, kEcx, 11},
    {"avx512bitalg", 7, 0, kEcx, 12},
    {"avx512vpopcntdq", 7, 0, kEcx, 14},
    {"rdpid", 7, 0, kEcx, 22},
    {"avx512fp16", 7, 0, kEdx, 23},
    {"avxvnni", 7, 1, kEax, 4},
    {"avx512bf16", 7, 1, kEax, 5},
    {"xsavec", 13, 1, kEax, 1},
    {"lzcnt", 0x8000'0001, 0, kEcx, 5},
    {"sse4a", 0x8000'0001, 0, kEcx, 6},
    {"xop", 0x8000'0001, 0, kEcx, 11},
    {"fma4", 0x8000'0001, 0, kEcx, 16},
    {"rdtscp", 0x8000'0001, 0, kEdx, 27},
};

constexpr std::uint64_t kRegisterComponentMask = HostFingerprint::kRegisterComponentMask;
// It only makes a signal frame longer, and the kernel accepts shorter ones.
constexpr std::uint64_t kTileConfigurationBit = 1 << 17;
constexpr unsigned kRegisterLeaf = 13;

}  // namespace

HostFingerprint read_host_fingerprint() {
  HostFingerprint fingerprint;
#ifdef __x86_64__
  const InstructionSet* previous = nullptr;
  unsigned outputs[4]{};
  for (const InstructionSet& set : kInstructionSets) {
    // A hypervisor takes tens of microseconds for each CPUID.
    if (previous == nullptr || previous->leaf != set.leaf || previous->subleaf != set.subleaf) {
      if (__get_cpuid_count(set.leaf, set.subleaf, outputs, outputs + 1, outputs + 2, outputs + 3) == 0) {
        outputs[set.output] = 0;
      }
    }
    previous = &set;
    fingerprint.instruction_sets |= std::uint64_t{outputs[set.output] >> set.bit & 1} << (&set - kInstructionSets);
  }
  __cpuid(1, outputs[kEax], outputs[kEbx], outputs[kEcx], outputs[kEdx]);
  if ((outputs[kEcx] & bit_OSXSAVE) != 0) {
    asm("xgetbv" : "=a"(outputs[kEax]), "=d"(outputs[kEdx]) : "c"(0));
    fingerprint.register_components = outputs[kEax] & (kRegisterComponentMask | kTileConfigurationBit);
    const unsigned last_component = std::bit_width(fingerprint.register_components & kRegisterComponentMask) - 1;
    __cpuid_count(kRegisterLeaf, last_component, outputs[kEax], outputs[kEbx], outputs[kEcx], outputs[kEdx]);
    if (last_component > 1) fingerprint.register_area_size = outputs[kEbx] + outputs[kEax];
  }
#endif
  return fingerprint;
}

std::optional<std::string> find_host_mismatch(const HostFingerprint& source, const HostFingerprint& target) {
  if (target.can_restore_images_of(source)) return std::nullopt;
  std::string names;
  for (const InstructionSet& set : kInstructionSets) {
    if (((source.instruction_sets & ~target.instruction_sets) >> (&set - kInstructionSets) & 1) == 0) continue;
    names += format_text("{}{}", names.empty() ? "" : ", ", set.name);
  }
  if (!names.empty()) return format_text("the processor lacks the instruction sets {}", names);
  return format_text("the processor has another register layout (XCR0 {:#x} in {} bytes, instead of {:#x} in {})",
                     target.register_components, target.register_area_size, source.register_components,
                     source.register_area_size);
}

std::optional<std::string> find_image_obstacle() {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  return "Libra was built with a sanitizer";
#elif !defined(__x86_64__) || !defined(__GLIBC__)
  return "process images need x86-64 and glibc";
#else
  if (::access("/proc/self/pagemap", R_OK) != 0) return "/proc/self/pagemap is not readable";
  unsigned size = 0;
  if (::prctl(PR_SET_MM, PR_SET_MM_MAP_SIZE, &size, 0, 0) != 0) return "the kernel lacks CONFIG_CHECKPOINT_RESTORE";
  return std::nullopt;
#endif
}

}  // namespace libra
