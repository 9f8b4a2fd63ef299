#include "bindings/glue/data_representation.h"

#include "bindings/arguments.h"
#include "bindings/call_guard.h"
#include "datatype/element_count.h"
#include "io/data_representation.h"

namespace libra::bindings {
namespace {

MPI_Datatype get_type_handle(const Datatype& type) { return static_cast<MPI_Datatype>(type.get_handle()); }

class UserRepresentation final : public io::DataRepresentation {
 public:
  explicit UserRepresentation(RepresentationCallbacks callbacks) : callbacks_(std::move(callbacks)) {}

  void encode(const TypedBuffer& buffer, std::byte* output) const override {
    const std::int64_t element_count = buffer.count * buffer.type->get_map().basic_element_count;
    if (callbacks_.write) return convert(callbacks_.write, "write", buffer, output, element_count);
    check_native_size(*buffer.type, "write");
    buffer.pack(0, MutableByteView(output, buffer.get_byte_count()));
  }

  void decode(const std::byte* input, const TypedBuffer& buffer, std::int64_t element_count) const override {
    if (callbacks_.read) return convert(callbacks_.read, "read", buffer, const_cast<std::byte*>(input), element_count);
    check_native_size(*buffer.type, "read");
    buffer.unpack(0, ByteView(input, count_element_bytes(*buffer.type, element_count)));
  }

 private:
  std::int64_t get_basic_size(const Datatype& basic_type) const override {
    MPI_Aint extent = 0;
    const int code = invoke_callback(&callbacks_.get_extent, get_type_handle(basic_type), &extent);
    if (code == MPI_SUCCESS && extent > 0) return extent;
    throw_error(ErrorClass::kConversion, "dtype_file_extent_fn returned {} and the extent {} for {}", code, extent,
                basic_type.get_name());
  }

  void check_native_size(const Datatype& type, const char* direction) const {
    if (compute_size(type) == type.get_size()) return;
    throw_error(ErrorClass::kConversion,
                "{}_conversion_fn is MPI_CONVERSION_FN_NULL, but datatype has {} bytes in memory "
                "and {} in the file",
                direction, type.get_size(), compute_size(type));
  }

  // Each call gets whole instances, except at the end of a short read.
  void convert(const RepresentationCallbacks::Conversion& function, const char* direction, const TypedBuffer& buffer,
               std::byte* file_data, std::int64_t element_count) const {
    const std::int64_t elements_per_instance = buffer.type->get_map().basic_element_count;
    const std::int64_t instances_per_call = INT32_MAX / elements_per_instance;
    if (instances_per_call == 0) {
      throw_error(ErrorClass::kConversion, "datatype has {} elements; a registered datarep converts at most {}",
                  elements_per_instance, INT32_MAX);
    }
    const std::int64_t step = instances_per_call * elements_per_instance;
    for (std::int64_t index = 0; index < element_count; index += step) {
      std::byte* const data = file_data + index / elements_per_instance * compute_size(*buffer.type);
      const int code = invoke_callback(&function, buffer.base, get_type_handle(*buffer.type),
                                       std::min(step, element_count - index), static_cast<void*>(data), index);
      if (code != MPI_SUCCESS) throw_error(ErrorClass::kConversion, "{}_conversion_fn returned {}", direction, code);
    }
  }

  RepresentationCallbacks callbacks_;
};

}  // namespace

void register_representation_callbacks(std::string_view name, RepresentationCallbacks callbacks) {
  io::register_data_representation(name, make_ref<UserRepresentation>(std::move(callbacks)));
}

void throw_null_extent_function() { throw_null_pointer("dtype_file_extent_fn"); }

}  // namespace libra::bindings
