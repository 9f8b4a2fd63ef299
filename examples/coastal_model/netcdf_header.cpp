#include "netcdf_header.h"

#include <string_view>

namespace coastal {
namespace {

enum ListTag { kDimensionList = 10, kVariableList = 11, kAttributeList = 12 };
enum ValueType { kChar = 2, kDouble = 6, kInt64 = 10 };

// The records start at a page boundary.
constexpr std::int64_t kHeaderSize = 4096;

class HeaderWriter {
 public:
  void add_number(std::int64_t value, int byte_count = 8) {
    while (byte_count-- > 0) bytes_.push_back(static_cast<char>(value >> 8 * byte_count));
  }

  void add_text(std::string_view text) {
    add_number(std::ssize(text));
    bytes_.append(text).append(-text.size() % 4, '\0');
  }

  void begin_list(ListTag tag, std::int64_t length) {
    add_number(tag, 4);
    add_number(length);
  }

  void add_dimension(std::string_view name, std::int64_t length) {
    add_text(name);
    add_number(length);
  }

  void add_attribute(std::string_view name, std::string_view text) {
    add_text(name);
    add_number(kChar, 4);
    add_text(text);
  }

  void add_attribute(std::string_view name, std::int64_t value) {
    add_text(name);
    add_number(kInt64, 4);
    add_number(1);
    add_number(value);
  }

  // The variable has the first `dimension_count` dimensions.
  void add_variable(std::string_view name, int dimension_count, std::string_view long_name, std::string_view units,
                    ValueType type, std::int64_t value_count, std::int64_t offset_in_record) {
    add_text(name);
    add_number(dimension_count);
    for (int index = 0; index < dimension_count; ++index) add_number(index);
    begin_list(kAttributeList, 2);
    add_attribute("long_name", long_name);
    add_attribute("units", units);
    add_number(type, 4);
    add_number(8 * value_count);
    add_number(kHeaderSize + offset_in_record);
  }

  std::string finish() const { return bytes_ + std::string(kHeaderSize - bytes_.size(), '\0'); }

 private:
  std::string bytes_ = "CDF\x05";
};

}  // namespace

std::string create_netcdf_header(const Options& options, std::int64_t record_count) {
  HeaderWriter writer;
  writer.add_number(record_count);
  writer.begin_list(kDimensionList, 5);
  writer.add_dimension("time", 0);
  writer.add_dimension("field", options.field_count);
  writer.add_dimension("z", options.grid[kZ]);
  writer.add_dimension("y", options.grid[kY]);
  writer.add_dimension("x", options.grid[kX]);
  writer.begin_list(kAttributeList, 2);
  writer.add_attribute("source", "coastal_model");
  writer.add_attribute("output_interval", options.output_interval);
  writer.begin_list(kVariableList, 3);
  writer.add_variable("time", 1, "model time", "s", kDouble, 1, 0);
  writer.add_variable("step", 1, "time step index", "1", kInt64, 1, 8);
  writer.add_variable("tracer", 5, "tracer concentration", "1", kDouble,
                      compute_product(options.grid) * options.field_count, kTracerOffsetInRecord);
  return writer.finish();
}

}  // namespace coastal
