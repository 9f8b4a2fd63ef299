#include "launcher/pmi_client.h"

#include <sodium.h>

#include <set>

#include "base/codec.h"
#include "launcher/host_list.h"
#include "launcher/parse_number.h"
#include "process/descriptors.h"

namespace libra {
namespace {

constexpr std::size_t kMaxLineSize = 64 * kKiB;
// The servers take values of up to 1,023 characters.
constexpr std::size_t kMaxPartSize = 256;

// Returns the node of each rank.
std::vector<int> expand_mapping(const std::string& mapping, int rank_count) {
  const std::vector<std::string> fields = split_text(mapping, "(),");
  if (fields.size() < 4 || fields.size() % 3 != 1 || fields.front() != "vector") {
    throw_error(ErrorClass::kOther, "PMI_process_mapping={} is malformed", mapping);
  }
  std::vector<int> nodes;
  for (std::size_t index = 1; std::ssize(nodes) < rank_count; index = (index + 3) % (fields.size() - 1)) {
    const int first_node = parse_count("PMI_process_mapping: node", fields[index], 0);
    const int end_node = first_node + parse_count("PMI_process_mapping: node count", fields[index + 1], 1);
    const int block_size = parse_count("PMI_process_mapping: rank count", fields[index + 2], 1);
    for (int node = first_node; node < end_node; ++node) {
      nodes.resize(std::min<std::size_t>(nodes.size() + block_size, rank_count), node);
    }
  }
  return nodes;
}

}  // namespace

PmiClient::PmiClient(FileDescriptor socket, TimePoint deadline) : socket_(std::move(socket)), deadline_(deadline) {
  run_command("init", " pmi_version=1 pmi_subversion=1");
  store_name_ = run_command("get_my_kvsname")["kvsname"];
}

void PmiClient::put_value(const std::string& key, const std::string& value) {
  run_command("put", format_text(" kvsname={} key={} value={}", store_name_, key, value));
}

std::string PmiClient::get_value(const std::string& key) {
  return run_command("get", format_text(" kvsname={} key={}", store_name_, key))["value"];
}

// Each part is a letter that says whether another one follows, and hexadecimal digits.
void PmiClient::put_bytes(const std::string& key, ByteView bytes) {
  for (int index = 0; index == 0 || !bytes.empty(); ++index) {
    const ByteView part = bytes.first(std::min(bytes.size(), kMaxPartSize));
    bytes = bytes.subspan(part.size());
    std::array<char, 2 * kMaxPartSize + 1> digits{};
    ::sodium_bin2hex(digits.data(), digits.size(), reinterpret_cast<const unsigned char*>(part.data()), part.size());
    put_value(format_text("{}-{}", key, index), format_text("{}{}", bytes.empty() ? 'n' : 'y', digits.data()));
  }
}

Bytes PmiClient::get_bytes(const std::string& key) {
  Bytes bytes;
  for (int index = 0;; ++index) {
    const std::string value = get_value(format_text("{}-{}", key, index));
    const std::string digits = value.substr(value.empty() ? 0 : 1);
    std::array<std::byte, kMaxPartSize> part{};
    std::size_t size = 0;
    ::sodium_hex2bin(reinterpret_cast<unsigned char*>(part.data()), part.size(), digits.data(), digits.size(), nullptr,
                     &size, nullptr);
    codec::write_bytes(bytes, ByteView(part).first(size));
    if (!value.starts_with('y')) return bytes;
  }
}

int PmiClient::get_program_index() { return parse_number<int>(run_command("get_appnum")["appnum"]).value_or(-1); }

std::map<std::string, std::string> PmiClient::run_command(const std::string& command, const std::string& arguments) {
  if (!write_blocking(socket_.get(), "cmd=" + command + arguments + '\n')) throw_system_error("cannot write to PMI_FD");
  const std::string line = read_line(command);
  std::map<std::string, std::string> fields{{"rc", "0"}};
  for (const std::string& field : split_text(line, " ")) {
    fields[field.substr(0, field.find('='))] = field.substr(field.find('=') + 1);
  }
  if (fields["rc"] != "0") throw_error(ErrorClass::kOther, "the PMI server answered cmd={} with '{}'", command, line);
  return fields;
}

std::string PmiClient::read_line(const std::string& command) {
  std::string line;
  while (!line.ends_with('\n')) {
    if (!wait_until_readable(socket_.get(), deadline_)) {
      throw_error(ErrorClass::kOther, "--join-timeout expired in PMI cmd={}: not every task has called MPI_Init",
                  command);
    }
    std::string part(kKiB, '\0');
    const ssize_t byte_count = ::read(socket_.get(), part.data(), part.size());
    if (byte_count <= 0 || line.size() > kMaxLineSize) {
      throw_error(ErrorClass::kOther, "the PMI server did not answer cmd={}", command);
    }
    line.append(part, 0, byte_count);
  }
  line.pop_back();
  return line;
}

Placement parse_process_mapping(const std::string& mapping, int rank_count) {
  std::vector<int> rank_counts;
  std::set<int> seen_nodes;
  int previous_node = -1;
  for (const int node : expand_mapping(mapping, rank_count)) {
    if (std::exchange(previous_node, node) == node) {
      ++rank_counts.back();
    } else if (seen_nodes.insert(node).second) {
      rank_counts.push_back(1);
    } else {
      throw_error(ErrorClass::kOther,
                  "PMI_process_mapping={} does not give each node consecutive ranks; use srun --distribution=block",
                  mapping);
    }
  }
  return Placement(rank_counts);
}

}  // namespace libra
