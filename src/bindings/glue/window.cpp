#include "bindings/glue/window.h"

#include <array>
#include <bitset>

#include "bindings/glue/communicator.h"
#include "datatype/basic_type.h"

namespace libra::bindings {
namespace {

// A program without windows has none.
window::WindowService& get_window_service() {
  static auto* const service = [] {
    auto* const created = new window::WindowService(get_runtime().get_engine());
    get_runtime().get_wait_reporter().set_lock_finder([created](ContextId context, int world_rank) {
      Window* const window = created->find_window(context);
      return window != nullptr ? window->find_held_lock(world_rank) : std::nullopt;
    });
    return created;
  }();
  return *service;
}

// The types of MPI_Type_create_f90_integer and its relatives count as predefined.
bool is_one_element(const Datatype& type) {
  const Combiner combiner = type.get_contents().combiner;
  return type.is_predefined() || (combiner >= Combiner::kF90Real && combiner <= Combiner::kF90Integer);
}

bool is_comparable(TypeId id) {
  static const std::bitset<kTypeIdCount> kIds = [] {
    std::bitset<kTypeIdCount> ids;
    for (const BasicType& type : list_basic_types())
      ids[static_cast<std::size_t>(type.id)] = type.type_class <= TypeClass::kUnsigned;
    return ids;
  }();
  return kIds[static_cast<std::size_t>(id)];
}

TypedBuffer read_element(const void* address, const char* parameter, const Datatype& type, bool is_used) {
  if (is_used && address == nullptr) throw_error(ErrorClass::kBuffer, "{} is a null pointer", parameter);
  return {const_cast<void*>(address), 1, &type};
}

}  // namespace

void write_window(MPI_Win* output, Ref<Window> window) {
  Communicator& communicator = window->get_communicator();
  const auto [base, size, unit] = window->get_own_part();
  const int flavor = static_cast<int>(window->get_flavor());
  const int displacement_unit = unit <= INT32_MAX ? static_cast<int>(unit) : MPI_UNDEFINED;
  *output =
      window_table.insert({window.get(), std::move(window), &communicator, {}, base, size, displacement_unit, flavor});
  CommunicatorState& state = get_state(communicator);
  state.error_handler = find_error_handler(MPI_ERRORS_ARE_FATAL);
  state.handle = reinterpret_cast<MPI_Comm>(*output);
}

Ref<Window> construct_window(Flavor flavor, const window::WindowPart& part, const Hints& hints, Communicator& parent) {
  return make_ref<Window>(get_window_service(), parent, flavor, part, hints);
}

Ref<Window> create_window(void* base, MPI_Aint size, MPI_Aint unit, const Hints& hints, Communicator& parent) {
  return construct_window(Flavor::kCreate, {static_cast<std::byte*>(base), size, unit}, hints, parent);
}

std::tuple<MPI_Aint, MPI_Aint, void*> query_window_part(const Window& window, int rank) {
  const window::WindowPart part = window.query_part(read_member_rank(rank, "rank", window));
  return {part.size, part.displacement_unit, part.base};
}

// After an error the window stays valid.
void free_window(MPI_Win& handle) {
  const MPI_Win value = handle;
  const Ref<Window> window = &read_window(value, "win");
  try {
    window->check_epochs_are_closed();
    read_window_entry(value).attributes.delete_all(value);
    window->free();
  } catch (...) {
    throw HandledError{raise_current_exception("MPI_Win_free", value)};
  }
  if (window_table.find(value) != nullptr) window_table.erase(value);
  handle = MPI_WIN_NULL;
}

void set_window_name(Window& window, std::string_view name) { window.set_name(trim_object_name(name)); }

std::string get_window_name(MPI_Win handle) {
  return handle == MPI_WIN_NULL ? "MPI_WIN_NULL" : read_window(handle, "win").get_name();
}

void set_window_error_handler(const Window& window, Ref<ErrorHandler> handler) {
  handler->check_object_kind(HandleKind::kWindow);
  get_state(window.get_communicator()).error_handler = std::move(handler);
}

Ref<ErrorHandler> get_window_error_handler(const Window& window) {
  return get_error_handler(window.get_communicator());
}

void call_window_error_handler(const Window& window, int code) {
  call_handler_with_code("MPI_Win_call_errhandler", get_window_error_handler(window),
                         get_state(window.get_communicator()).handle, code);
}

void start_fetch_and_operate(const void* input, void* result, const Datatype& type, int rank, MPI_Aint displacement,
                             const Operation& operation, Window& window) {
  if (!is_one_element(type)) throw_error(ErrorClass::kType, "datatype is not predefined");
  const bool has_input = rank != MPI_PROC_NULL && operation.get_id() != OperationId::kNoOperation;
  start_window_access<CommandKind::kGetAccumulate, void>(
      window, {read_element(input, "origin_addr", type, has_input),
               read_element(result, "result_addr", type, rank != MPI_PROC_NULL),
               rank,
               displacement,
               {nullptr, 1, &type},
               &operation});
}

void start_compare_and_swap(const void* input, const void* expected, void* result, const Datatype& type, int rank,
                            MPI_Aint displacement, Window& window) {
  if (!is_one_element(type) || !is_comparable(type.get_element_id()))
    throw_error(ErrorClass::kType, "datatype is not a predefined integer, logical or byte type");
  if (rank == MPI_PROC_NULL) return;
  const std::int64_t size = type.get_size();
  std::array<std::byte, 2 * kCacheLineSize> operands;
  const auto append = [size](std::byte* output, const TypedBuffer& element) {
    return copy_block<Direction::kPack>(static_cast<std::byte*>(element.base), output, size);
  };
  append(append(operands.data(), read_element(input, "origin_addr", type, true)),
         read_element(expected, "compare_addr", type, true));
  start_window_access<CommandKind::kCompareAndSwap, void>(window, {{operands.data(), 2, &type},
                                                                   read_element(result, "result_addr", type, true),
                                                                   rank,
                                                                   displacement,
                                                                   {nullptr, 1, &type}});
}

}  // namespace libra::bindings
