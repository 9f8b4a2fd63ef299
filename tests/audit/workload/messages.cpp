#include <deque>

#include "errors.h"
#include "record_log.h"
#include "traffic.h"

namespace audit {
namespace {

enum Purpose { halo_size = 100, wildcard_root, wildcard_count, wildcard_size, wildcard_tag, receive_method, ring_size };

constexpr std::size_t max_wildcard_byte_count = 200'000;

// One block in five is busy; a few of its faces exceed the eager limit of 1 MiB.
std::size_t draw_halo_size(const Model& model, int block, int direction) {
  const std::uint64_t number = model.draw_number(halo_size, block, direction);
  if (hash_values(model.seed, block) % 5 != 0) return number % 8'000;
  return (number >> 8) % (number % 64 == 0 ? 2'500'000 : 100'000);
}

Bytes create_message(const Model& model, const Communicator& communicator, int destination, int tag, std::size_t size) {
  Bytes message = create_payload(hash_values(model.state, destination, tag, size), size);
  write_record("send", model.step, communicator.name, communicator.blocks[destination], tag, size,
               hash_elements(message));
  return message;
}

void record_receive(Model& model, const Communicator& communicator, const MPI_Status& status, Bytes message) {
  int byte_count = 0;
  CALL_MPI(MPI_Get_count, &status, MPI_BYTE, &byte_count);
  message.resize(byte_count);
  const std::uint64_t hash = hash_elements(message);
  write_record("receive", model.step, communicator.name, communicator.blocks.at(status.MPI_SOURCE), status.MPI_TAG,
               byte_count, hash);
  model.input_sum += hash;
}

class PendingSends {
 public:
  void start_send(const Model& model, const Communicator& communicator, int destination, int tag, std::size_t size) {
    const Bytes& message = messages_.emplace_back(create_message(model, communicator, destination, tag, size));
    const auto send = size % 7 == 0 ? MPI_Issend : MPI_Isend;
    check_result(send(message.data(), size, MPI_BYTE, destination, tag, communicator.handle, &requests_.emplace_back()),
                 "MPI_Isend");
  }

  void wait_for_sends() { CALL_MPI(MPI_Waitall, requests_.size(), requests_.data(), MPI_STATUSES_IGNORE); }

 private:
  std::deque<Bytes> messages_;
  std::vector<MPI_Request> requests_;
};

// Both directions of an axis have one tag, so on an axis of one or two blocks only their order separates them.
void exchange_halos(Model& model) {
  constexpr int face_count = 6;
  std::array<Bytes, face_count> faces;
  std::array<MPI_Request, face_count> requests{};
  std::array<MPI_Status, face_count> statuses{};
  PendingSends sends;
  for (int face = 0; face < face_count; ++face) {
    int source = 0;
    int destination = 0;
    const int axis = face / 2;
    CALL_MPI(MPI_Cart_shift, model.grid.handle, axis, face % 2 == 0 ? 1 : -1, &source, &destination);
    faces[face].resize(draw_halo_size(model, source, face));
    CALL_MPI(MPI_Irecv, faces[face].data(), faces[face].size(), MPI_BYTE, source, axis, model.grid.handle,
             &requests[face]);
    sends.start_send(model, model.grid, destination, axis, draw_halo_size(model, model.grid.rank, face));
  }
  CALL_MPI(MPI_Waitall, face_count, requests.data(), statuses.data());
  for (int face = 0; face < face_count; ++face)
    record_receive(model, model.grid, statuses[face], std::move(faces[face]));
  sends.wait_for_sends();
}

void receive_any_message(Model& model, const Communicator& communicator, std::uint64_t method) {
  Bytes message(max_wildcard_byte_count);
  MPI_Status status;
  if (method % 4 == 0) {
    MPI_Message handle = MPI_MESSAGE_NULL;
    CALL_MPI(MPI_Mprobe, MPI_ANY_SOURCE, MPI_ANY_TAG, communicator.handle, &handle, &status);
    CALL_MPI(MPI_Mrecv, message.data(), message.size(), MPI_BYTE, &handle, &status);
  } else {
    status.MPI_SOURCE = MPI_ANY_SOURCE;
    status.MPI_TAG = MPI_ANY_TAG;
    if (method % 4 != 1) CALL_MPI(MPI_Probe, MPI_ANY_SOURCE, MPI_ANY_TAG, communicator.handle, &status);
    const int tag = method % 4 == 2 ? MPI_ANY_TAG : status.MPI_TAG;
    CALL_MPI(MPI_Recv, message.data(), message.size(), MPI_BYTE, status.MPI_SOURCE, tag, communicator.handle, &status);
  }
  record_receive(model, communicator, status, std::move(message));
}

// Every block sends to one root on two communicators with the same tags. The root receives the later ones first.
void send_to_wildcard_root(Model& model) {
  const std::array communicators{&model.first_duplicate, &model.second_duplicate};
  const int root = static_cast<int>(model.draw_number(wildcard_root) % model.grid.get_size());
  const auto count_messages = [&](int block, int index) { return model.draw_number(wildcard_count, block, index) % 4; };
  PendingSends sends;
  for (const int index : {0, 1}) {
    for (std::uint64_t message = 0; message < count_messages(model.grid.rank, index); ++message) {
      const std::uint64_t number = model.draw_number(wildcard_size, model.grid.rank, index, message);
      const std::size_t size = (number >> 8) % (number % 8 == 0 ? max_wildcard_byte_count : 300);
      sends.start_send(model, *communicators[index], root, model.draw_number(wildcard_tag, message) % 3, size);
    }
  }
  for (const int index : {1, 0}) {
    for (int block = 0; model.grid.rank == root && block < model.grid.get_size(); ++block) {
      for (std::uint64_t message = 0; message < count_messages(block, index); ++message) {
        receive_any_message(model, *communicators[index], model.draw_number(receive_method, block, message));
      }
    }
  }
  sends.wait_for_sends();
}

// All members send before they receive. Every 16th step the receive buffer is one byte too short.
void exchange_in_ring(Model& model) {
  const Communicator& ring = model.parity_group;
  const std::size_t size = std::array{8, 32'768, 131'072}[model.draw_number(ring_size) % 3];
  const int destination = (ring.rank + 1) % ring.get_size();
  const int source = (ring.rank + ring.get_size() - 1) % ring.get_size();
  Bytes message = create_message(model, ring, destination, 0, size);
  CALL_MPI(MPI_Send, message.data(), size, MPI_BYTE, destination, 0, ring.handle);
  MPI_Status status;
  message.assign(size, 0);
  CALL_MPI(MPI_Recv, message.data(), size, MPI_BYTE, source, 0, ring.handle, &status);
  record_receive(model, ring, status, message);
  if (model.step % 16 != 0) return;
  CALL_MPI(MPI_Send, message.data(), size, MPI_BYTE, destination, 1, ring.handle);
  const int error_code = MPI_Recv(message.data(), size - 1, MPI_BYTE, source, 1, ring.handle, &status);
  if (get_class_name(error_code) != "TRUNCATE") check_result(error_code, "MPI_Recv");
  write_record("truncation", model.step, get_class_name(error_code));
}

}  // namespace

void exchange_messages(Model& model) {
  exchange_halos(model);
  send_to_wildcard_root(model);
  exchange_in_ring(model);
}

}  // namespace audit
