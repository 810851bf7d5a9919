#include "simulation/process.h"

#include "model/digest.h"
#include "pipeline/testing/frame_edit.h"
#include "server/session/ping_relay.h"

namespace twinfer::simulation {
namespace {

// A deviating server sends the checksum of its edited output share.
void edit_output_header(std::string& header, Bytes original, Bytes edited, uint64_t out_of_range_error) {
  if ((std::ranges::equal(original, edited) && out_of_range_error == 0) ||
      pipeline::parse_frame_header(model::view_as_bytes(header)).is_ok()) {
    return;
  }
  if (wire::ClientResponse response; response.ParseFromString(header) && response.update().has_output()) {
    std::vector<uint32_t> share(edited.size() / sizeof(uint32_t));
    std::memcpy(share.data(), edited.data(), edited.size());
    wire::OutputShare& output = *response.mutable_update()->mutable_output();
    output.set_out_of_range_sum(output.out_of_range_sum() + out_of_range_error);
    output.set_share_checksum(ring::compute_checksum(share) + output.out_of_range_sum());
    header = response.SerializeAsString();
  }
}

}  // namespace

void RandomizedExecutor::submit(uint64_t priority, Task task) {
  tasks_.emplace(priority, std::move(task));
  start_tasks();
}

void RandomizedExecutor::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  start_tasks();
}

void RandomizedExecutor::start_tasks() {
  while (!is_stalled_ && running_count_ < thread_count_ && !tasks_.empty()) {
    ++running_count_;
    const bool is_empty = tasks_.begin()->first == server::PingRelay::kTaskPriority;
    loop_.post_after(is_empty ? Duration::zero() : generator_.draw_duration(max_task_duration_),
                     [this, task = std::move(tasks_.extract(tasks_.begin()).mapped())]() mutable {
                       task();
                       --running_count_;
                       start_tasks();
                     });
  }
}

class ObservedNetwork::ObservedConnection final : public transport::Connection {
 public:
  ObservedConnection(ObservedNetwork& network, std::unique_ptr<transport::Connection> connection)
      : network_(network),
        connection_(std::move(connection)),
        state_(network.checker_.open_connection(network.identity_, connection_->get_peer())) {}
  ~ObservedConnection() override { network_.checker_.close_connection(state_); }

  const identity::Identity& get_peer() const override { return connection_->get_peer(); }
  void start_receiving(transport::MessageLimits limits, transport::ConnectionCallbacks callbacks) override {
    callbacks.on_message = [this, on_message = std::move(callbacks.on_message)](transport::Message message) mutable {
      message.payload = Buffer::copy_from(message.payload);  // Charged to the receiver.
      network_.checker_.observe_received_message(*state_, message.header);
      if (network_.environment_.observe_received_payload) {
        network_.environment_.observe_received_payload(get_peer(), message.payload);
      }
      on_message(std::move(message));
    };
    connection_->start_receiving(std::move(limits), std::move(callbacks));
  }
  void set_receiving_paused(bool is_paused) override { connection_->set_receiving_paused(is_paused); }
  void send_serialized(std::string header, transport::Payload payload) override {
    if (!network_.is_stopped_) {
      const AccountScope scope(nullptr);  // The network's copy stands for the kernel's buffers.
      if (network_.environment_.edit_payload) {
        Buffer edited = Buffer::copy_from(payload.get_bytes());
        pipeline::testing::edit_frame_payload(
            header, edited, [&] { network_.environment_.edit_payload(network_.identity_.name, header, edited); });
        const auto& get_error = network_.environment_.get_out_of_range_error;
        edit_output_header(header, payload.get_bytes(), edited,
                           get_error && !edited.empty() ? get_error(network_.identity_.name) : 0);
        payload = std::move(edited);
      }
      network_.checker_.observe_sent_message(*state_, header, payload.get_bytes());
      connection_->send_serialized(std::move(header), std::move(payload));
    }
  }
  size_t get_queued_byte_count() const override { return connection_->get_queued_byte_count(); }
  uint64_t get_sent_byte_count() const override { return connection_->get_sent_byte_count(); }
  uint64_t read_delivered_byte_count() override { return connection_->read_delivered_byte_count(); }
  transport::ReceiveProgress get_receive_progress() const override { return connection_->get_receive_progress(); }
  void configure_path() override { connection_->configure_path(); }

 private:
  ObservedNetwork& network_;
  std::unique_ptr<transport::Connection> connection_;
  WireChecker::ConnectionHandle state_;
};

ObservedNetwork::ObservedNetwork(Environment& environment, const identity::Identity& identity, EventLoop& loop)
    : environment_(environment),
      checker_(environment.checker),
      identity_(identity),
      network_(environment.internet.create_network(identity.name, identity, loop)) {}

Result<std::unique_ptr<transport::Listener>> ObservedNetwork::listen_at(const transport::Address& address,
                                                                        transport::AcceptCallback on_accepted) {
  return network_->listen_at(address, [this, on_accepted = std::move(on_accepted)](auto connection) mutable {
    on_accepted(std::make_unique<ObservedConnection>(*this, std::move(connection)));
  });
}

void ObservedNetwork::connect_to(const transport::Endpoint& endpoint, transport::ConnectCallback on_done) {
  using ConnectionPointer = std::unique_ptr<transport::Connection>;
  network_->connect_to(endpoint, [this, on_done = std::move(on_done)](Result<ConnectionPointer> result) mutable {
    if (result.is_ok()) {
      result = ConnectionPointer(std::make_unique<ObservedConnection>(*this, *std::move(result)));
    }
    on_done(std::move(result));
  });
}

}  // namespace twinfer::simulation
