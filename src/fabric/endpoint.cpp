#include "fabric/endpoint.h"

#include "base/error.h"

#if __has_include(<rdma/fabric.h>)

#include <rdma/fabric.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>
#include <sys/mman.h>

#include <array>
#include <cstring>
#include <map>
#include <vector>

#include "fabric/accepted_sockets.h"
#include "fabric/provider_library.h"
#include "network/socket_address.h"

namespace libra::fabric {
namespace {

constexpr std::uint32_t kInterfaceVersion = FI_VERSION(1, 9);
constexpr std::size_t kReceiveBufferCount = 64;
constexpr std::size_t kSendBufferCount = 128;
constexpr std::size_t kBufferCount = kReceiveBufferCount + kSendBufferCount;
constexpr std::size_t kMaxCompletionCountPerPoll = 16;
constexpr std::size_t kMaxAddressSize = 256;

struct ObjectCloser {
  template <typename Object>
  void operator()(Object* object) const {
    fi_close(&object->fid);
  }
};

template <typename Object>
using ObjectHandle = std::unique_ptr<Object, ObjectCloser>;
using InfoHandle = std::unique_ptr<fi_info, void (*)(fi_info*)>;

struct BufferUnmapper {
  void operator()(std::byte* memory) const { ::munmap(memory, kBufferCount * Endpoint::kMaxPacketSize); }
};

struct Operation {
  fi_context2 context;  // the provider's; its address names the operation in a completion
  std::uint64_t send_id;
};

std::optional<Address> parse_ip_address(const fi_info& info, const void* bytes, std::size_t byte_count) {
  const bool is_socket_address =
      info.addr_format == FI_SOCKADDR || info.addr_format == FI_SOCKADDR_IN || info.addr_format == FI_SOCKADDR_IN6;
  SocketAddress address;
  if (!is_socket_address || bytes == nullptr || byte_count > sizeof address.storage) return std::nullopt;
  std::memcpy(&address.storage, bytes, byte_count);
  return convert_to_address(address);
}

bool has_source_host(const fi_info& info, const Address& host_address) {
  const std::optional<Address> source = parse_ip_address(info, info.src_addr, info.src_addrlen);
  return source && source->host == host_address.host;
}

class ProviderEndpoint final : public Endpoint {
 public:
  explicit ProviderEndpoint(const EndpointSettings& settings)
      : infos_(list_devices(settings.provider)), info_(select_device(settings.host_address)) {
    const auto open_fabric = library_.get_function<decltype(fi_fabric)>("fi_fabric");
    open_object(fabric_, "fi_fabric", [&](auto* result) { return open_fabric(info_.fabric_attr, result, nullptr); });
    open_object(domain_, "fi_domain", [&](auto* result) { return fi_domain(fabric_.get(), &info_, result, nullptr); });
    open_queue();
    fi_av_attr attributes{.type = info_.domain_attr->av_type};
    open_object(address_vector_, "fi_av_open",
                [&](auto* result) { return fi_av_open(domain_.get(), &attributes, result, nullptr); });
    enable_endpoint();
    register_buffers();
    for (std::size_t index = 0; index < kBufferCount; ++index)
      (index < kReceiveBufferCount ? unposted_indices_ : free_indices_).push_back(index);
    post_receives();
  }

  std::string get_provider() const override { return info_.fabric_attr->prov_name; }
  ByteView get_address() const override { return address_; }

  // No entry is removed, since sends to it may never complete. A peer's address changes only at a save, which also
  // closes this endpoint.
  std::optional<PeerHandle> add_peer(ByteView address) override {
    const Bytes key(address.begin(), address.end());
    if (const auto entry = peers_.find(key); entry != peers_.end()) return entry->second;
    if (info_.addr_format != FI_ADDR_STR && address.size() != address_.size()) return std::nullopt;
    fi_addr_t peer = FI_ADDR_NOTAVAIL;
    if (fi_av_insert(address_vector_.get(), key.data(), 1, &peer, 0, nullptr) != 1) return std::nullopt;
    return peers_[key] = peer;
  }

  MutableByteView get_send_buffer() override {
    if (free_indices_.empty()) return {};
    return {get_buffer(free_indices_.back()), std::min(kMaxPacketSize, info_.ep_attr->max_msg_size)};
  }

  SendStatus send_packet(PeerHandle peer, std::size_t byte_count, std::uint64_t send_id) override {
    const std::size_t index = free_indices_.back();
    operations_[index].send_id = send_id;
    const ssize_t status =
        fi_send(endpoint_.get(), get_buffer(index), byte_count, region_descriptor_, peer, &operations_[index]);
    if (status != 0) return status == -FI_EAGAIN ? SendStatus::kBlocked : SendStatus::kFailed;
    free_indices_.pop_back();
    return SendStatus::kAccepted;
  }

  // If the handler throws, the packet is lost and the next call continues with the one after it.
  bool poll(Handler& handler) override {
    if (completions_.empty()) {
      const ssize_t count = fi_cq_read(queue_.get(), completion_buffer_.data(), completion_buffer_.size());
      if (count == -FI_EAVAIL) handle_error(handler);
      if (count > 0) completions_ = std::span(completion_buffer_).first(count);
    }
    const bool has_progress = !completions_.empty();
    while (!completions_.empty()) {
      const fi_cq_msg_entry& completion = completions_.front();
      completions_ = completions_.subspan(1);
      complete_operation(handler, completion.op_context, completion.len);
    }
    post_receives();
    return has_progress;
  }

  int get_wait_descriptor() const override { return wait_descriptor_; }

  bool prepare_sleep() override {
    fid* queue = &queue_->fid;
    return wait_descriptor_ < 0 || fi_trywait(fabric_.get(), &queue, 1) != -FI_EAGAIN;
  }

 private:
  void check_status(long status, const char* function_name) const {
    if (status == 0) return;
    const auto describe_error = library_.get_function<decltype(fi_strerror)>("fi_strerror");
    throw_error(ErrorClass::kOther, "{}: {}", function_name, describe_error(static_cast<int>(-status)));
  }

  template <typename Object, typename Function>
  void open_object(ObjectHandle<Object>& handle, const char* function_name, Function open) {
    Object* object = nullptr;
    check_status(open(&object), function_name);
    handle.reset(object);
  }

  InfoHandle list_devices(const std::string& provider) const {
    const auto free_info = library_.get_function<decltype(fi_freeinfo)>("fi_freeinfo");
    const InfoHandle hints(library_.get_function<decltype(fi_dupinfo)>("fi_dupinfo")(nullptr), free_info);
    check_status(hints ? 0 : -FI_ENOMEM, "fi_dupinfo");
    hints->caps = FI_MSG;
    hints->mode = FI_CONTEXT | FI_CONTEXT2;
    hints->ep_attr->type = FI_EP_RDM;
    hints->domain_attr->threading = FI_THREAD_DOMAIN;
    hints->domain_attr->resource_mgmt = FI_RM_ENABLED;
    hints->domain_attr->data_progress = FI_PROGRESS_MANUAL;
    hints->domain_attr->mr_mode = FI_MR_LOCAL | FI_MR_ALLOCATED | FI_MR_PROV_KEY | FI_MR_VIRT_ADDR | FI_MR_ENDPOINT;
    hints->fabric_attr->prov_name = ::strdup(provider.c_str());
    fi_info* infos = nullptr;
    const auto get_info = library_.get_function<decltype(fi_getinfo)>("fi_getinfo");
    const int status = get_info(kInterfaceVersion, nullptr, nullptr, 0, hints.get(), &infos);
    if (status == -FI_ENODATA) throw_error(ErrorClass::kOther, "libfabric finds no device for it");
    check_status(status, "fi_getinfo");
    return {infos, free_info};
  }

  // The list starts with libfabric's preferred stack of providers.
  fi_info& select_device(const Address& host_address) const {
    for (fi_info* info = infos_.get(); info != nullptr; info = info->next) {
      const bool is_preferred = std::strcmp(info->fabric_attr->prov_name, infos_->fabric_attr->prov_name) == 0;
      if (is_preferred && has_source_host(*info, host_address)) return *info;
    }
    return *infos_;
  }

  void open_queue() {
    fi_cq_attr attributes{.size = 2 * kBufferCount, .format = FI_CQ_FORMAT_MSG, .wait_obj = FI_WAIT_FD};
    open_object(queue_, "fi_cq_open", [&](auto* result) {
      if (fi_cq_open(domain_.get(), &attributes, result, nullptr) == 0) return 0;
      attributes.wait_obj = FI_WAIT_NONE;
      return fi_cq_open(domain_.get(), &attributes, result, nullptr);
    });
    if (attributes.wait_obj != FI_WAIT_FD || fi_control(&queue_->fid, FI_GETWAIT, &wait_descriptor_) != 0)
      wait_descriptor_ = -1;
  }

  void enable_endpoint() {
    open_object(endpoint_, "fi_endpoint",
                [&](auto* result) { return fi_endpoint(domain_.get(), &info_, result, nullptr); });
    check_status(fi_ep_bind(endpoint_.get(), &address_vector_->fid, 0), "fi_ep_bind");
    check_status(fi_ep_bind(endpoint_.get(), &queue_->fid, FI_TRANSMIT | FI_RECV), "fi_ep_bind");
    check_status(fi_enable(endpoint_.get()), "fi_enable");
    std::size_t size = kMaxAddressSize;
    address_.resize(size);
    check_status(fi_getname(&endpoint_->fid, address_.data(), &size), "fi_getname");
    address_.resize(size);
    const std::optional<Address> address = parse_ip_address(info_, address_.data(), size);
    if (address && get_provider().starts_with("tcp")) socket_closer_.set_listener_address(*address);
  }

  // Copy-on-write after a fork would separate the pages from the device.
  void register_buffers() {
    constexpr std::size_t kByteCount = kBufferCount * kMaxPacketSize;
    void* const memory = ::mmap(nullptr, kByteCount, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw_system_error("allocate the packet buffers");
    buffers_.reset(static_cast<std::byte*>(memory));
    ::madvise(memory, kByteCount, MADV_DONTFORK);
    if ((info_.domain_attr->mr_mode & FI_MR_LOCAL) == 0) return;
    open_object(region_, "fi_mr_reg (see ulimit -l)", [&](auto* result) {
      return fi_mr_reg(domain_.get(), memory, kByteCount, FI_SEND | FI_RECV, 0, 0, 0, result, nullptr);
    });
    if ((info_.domain_attr->mr_mode & FI_MR_ENDPOINT) != 0) {
      check_status(fi_mr_bind(region_.get(), &endpoint_->fid, 0), "fi_mr_bind");
      check_status(fi_mr_enable(region_.get()), "fi_mr_enable");
    }
    region_descriptor_ = fi_mr_desc(region_.get());
  }

  std::byte* get_buffer(std::size_t index) const { return buffers_.get() + index * kMaxPacketSize; }

  void post_receives() {
    const std::size_t size = std::min(kMaxPacketSize, info_.ep_attr->max_msg_size);
    for (; !unposted_indices_.empty(); unposted_indices_.pop_back()) {
      const std::size_t index = unposted_indices_.back();
      void* const context = &operations_[index];
      if (fi_recv(endpoint_.get(), get_buffer(index), size, region_descriptor_, FI_ADDR_UNSPEC, context) != 0) return;
    }
  }

  void handle_error(Handler& handler) {
    fi_cq_err_entry error{};
    if (fi_cq_readerr(queue_.get(), &error, 0) == 1) complete_operation(handler, error.op_context, std::nullopt);
  }

  // `byte_count` is absent after an error, whose context can also be null or one of the provider's own.
  void complete_operation(Handler& handler, void* context, std::optional<std::size_t> byte_count) {
    const std::size_t index =
        (reinterpret_cast<std::uintptr_t>(context) - reinterpret_cast<std::uintptr_t>(operations_.data())) /
        sizeof(Operation);
    if (index >= kBufferCount) return;
    if (index >= kReceiveBufferCount) {
      free_indices_.push_back(index);
      return handler.handle_send_completion(operations_[index].send_id, byte_count.has_value());
    }
    unposted_indices_.push_back(index);
    if (byte_count) handler.handle_packet({get_buffer(index), std::min(*byte_count, kMaxPacketSize)});
  }

  ProviderLibrary library_;
  AcceptedSocketCloser socket_closer_;
  InfoHandle infos_;
  fi_info& info_;
  std::array<Operation, kBufferCount> operations_{};  // by buffer; the receive buffers come first
  std::unique_ptr<std::byte, BufferUnmapper> buffers_;
  ObjectHandle<fid_fabric> fabric_;
  ObjectHandle<fid_domain> domain_;
  ObjectHandle<fid_cq> queue_;
  ObjectHandle<fid_av> address_vector_;
  ObjectHandle<fid_mr> region_;
  ObjectHandle<fid_ep> endpoint_;  // It must be closed before the region.
  void* region_descriptor_ = nullptr;
  int wait_descriptor_ = -1;
  Bytes address_;
  std::map<Bytes, fi_addr_t> peers_;
  std::vector<std::size_t> unposted_indices_;
  std::vector<std::size_t> free_indices_;
  std::array<fi_cq_msg_entry, kMaxCompletionCountPerPoll> completion_buffer_{};
  std::span<fi_cq_msg_entry> completions_;  // read, but not handled
};

}  // namespace

std::unique_ptr<Endpoint> open_endpoint(const EndpointSettings& settings) {
  return std::make_unique<ProviderEndpoint>(settings);
}

}  // namespace libra::fabric

#else

std::unique_ptr<libra::fabric::Endpoint> libra::fabric::open_endpoint(const EndpointSettings& /*settings*/) {
  throw_error(ErrorClass::kUnsupportedOperation, "Libra was built without the headers of libfabric");
}

#endif
