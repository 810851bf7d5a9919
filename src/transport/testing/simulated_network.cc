#include "transport/testing/simulated_network.h"

#include <deque>
#include <map>
#include <random>
#include <set>
#include <variant>

namespace twinfer::transport::testing {
namespace {

using identity::Identity;
using HostPair = std::pair<std::string, std::string>;

// A sender stops while this many bytes are in transit or unread, like a TCP window.
constexpr size_t kWindowBytes = 8 << 20;
// The connections of an access link take turns after this many bytes.
constexpr size_t kSegmentBytes = 16 << 10;
constexpr Duration kHandshakeTimeout = std::chrono::seconds(5);
constexpr Duration kRetransmissionInterval = std::chrono::milliseconds(200);

struct Node {
  std::string host;
  Identity identity;
  EventLoop& loop;
  bool is_alive = true;
};

struct Acceptor {
  std::shared_ptr<Node> node;
  AcceptCallback on_accepted;
  bool is_open = true;
};

struct Link {
  std::optional<LinkConditions> conditions;
  bool is_partitioned = false;
  TimePoint idle_time;
  uint64_t sent_byte_count = 0;
};

// One direction.
struct AccessLink {
  double bandwidth_mbit_s = 0;
  TimePoint idle_time;
};

class Socket;

Duration get_transmission_duration(size_t byte_count, double bandwidth_mbit_s) {
  return from_seconds(bandwidth_mbit_s > 0 ? 8.0 * byte_count / (bandwidth_mbit_s * 1e6) : 0);
}

size_t get_byte_count(const Message& message) { return message.header.size() + message.payload.size(); }
Error make_close_error() { return make_error(ErrorCode::kUnavailable, "the peer closed the connection"); }

}  // namespace

struct SimulatedInternet::State {
  EventLoop& loop;
  std::mt19937_64 generator;
  LinkConditions default_conditions;
  std::map<HostPair, Link> links;
  std::set<std::string> isolated_hosts;
  std::map<Address, std::shared_ptr<Acceptor>> acceptors;
  std::vector<std::weak_ptr<Socket>> sockets;
  MessageObserver observer;
  std::map<std::string, AccessLink> uplinks;
  std::map<std::string, AccessLink> downlinks;

  LinkConditions get_conditions(const HostPair& hosts) { return links[hosts].conditions.value_or(default_conditions); }
  bool is_blocked(const std::string& source, const std::string& destination) {
    return links[{source, destination}].is_partitioned ||
           (source != destination && (isolated_hosts.contains(source) || isolated_hosts.contains(destination)));
  }
  std::vector<std::shared_ptr<Socket>> get_sockets() {
    std::erase_if(sockets, [](const auto& socket) { return socket.expired(); });
    return {sockets.begin(), sockets.end()};
  }
};

namespace {

using State = SimulatedInternet::State;

// One end of a connection.
class Socket : public std::enable_shared_from_this<Socket> {
 public:
  Socket(std::shared_ptr<State> state, std::shared_ptr<Node> node, std::shared_ptr<Node> peer_node)
      : state_(std::move(state)), node_(std::move(node)), peer_node_(std::move(peer_node)) {}

  void set_peer(const std::shared_ptr<Socket>& peer) { peer_ = peer; }
  const Node& get_node() const { return *node_; }
  const Node& get_peer_node() const { return *peer_node_; }
  bool connects_hosts(const std::string& host, const std::string& other_host) const {
    return std::minmax(node_->host, peer_node_->host) == std::minmax(host, other_host);
  }
  size_t get_queued_byte_count() const { return queued_byte_count_; }
  // Of the first queued message. Less than its size until on_sent.
  size_t get_transmitted_byte_count() const {
    const Duration elapsed = state_->loop.get_time() - transmission_begin_time_;
    if (!is_transmitting_ || send_queue_.empty() || elapsed <= Duration::zero()) {
      return segment_offset_;
    }
    return segment_offset_ + segment_bytes_ * elapsed.count() / (transmission_duration_.count() + 1);
  }
  uint64_t get_sent_byte_count() const { return sent_byte_count_; }
  uint64_t read_delivered_byte_count() {
    const auto peer = peer_.lock();
    if (peer && !state_->is_blocked(peer_node_->host, node_->host)) {
      peer->count_incomplete_message();
      delivered_byte_count_ = std::max(peer->arrived_.total, peer->received_counts_.total);
    }
    return delivered_byte_count_;
  }
  ReceiveProgress get_receive_progress() {
    count_incomplete_message();
    return {std::max(arrived_.payload, received_counts_.payload), received_counts_.payload > arrived_.payload};
  }

  void start_receiving(MessageLimits limits, ConnectionCallbacks callbacks) {
    limits_ = std::move(limits);
    callbacks_ = std::make_shared<ConnectionCallbacks>(std::move(callbacks));
    schedule_delivery();
  }
  void set_paused(bool is_paused) {
    is_paused_ = is_paused;
    schedule_delivery();
  }
  void queue_message(Message message) {
    if (!is_terminated_) {
      queued_byte_count_ += get_byte_count(message);
      sent_byte_count_ += get_byte_count(message);
      send_queue_.push_back(std::move(message));
      transmit_next_message();
    }
  }
  void close_gracefully() {
    is_closing_ = true;
    stop_receiving();
    transmit_next_message();
    state_->loop.post_after(Connection::kLingerTimeout, [self = shared_from_this()] { self->terminate_sending(); });
  }
  void close_abruptly() {
    stop_receiving();
    terminate_sending();
  }
  void reset_connection() {
    terminate_sending();
    in_transit_.clear();
    received_.emplace_back(make_error(ErrorCode::kUnavailable, "the connection was reset"));
    schedule_delivery();
  }
  void stall_connection() { is_stalled_ = true; }
  void receive_due_events() {
    while (!is_stalled_ && !in_transit_.empty() && in_transit_.front().first <= state_->loop.get_time() &&
           !state_->is_blocked(peer_node_->host, node_->host)) {
      if (const auto* message = std::get_if<Message>(&in_transit_.front().second)) {
        arrived_.add_message(*message, get_byte_count(*message));
      }
      received_.push_back(std::move(in_transit_.front().second));
      in_transit_.pop_front();
    }
    schedule_delivery();
  }

 private:
  using Event = std::variant<Message, Error>;
  struct ByteCounts {
    uint64_t total = 0;
    uint64_t payload = 0;

    // Its first `byte_count` bytes.
    void add_message(const Message& message, size_t byte_count) {
      total += byte_count;
      payload += byte_count - std::min(byte_count, message.header.size());
    }
  };

  // The part of a message that has left the peer counts without the link's delay.
  void count_incomplete_message() {
    const auto peer = peer_.lock();
    if (peer && !peer->send_queue_.empty() && peer->get_transmitted_byte_count() > 0 &&
        !state_->is_blocked(peer_node_->host, node_->host)) {
      received_counts_ = peer->transmitted_;
      received_counts_.add_message(peer->send_queue_.front(), peer->get_transmitted_byte_count());
    }
  }
  // As in TLS, a slow message holds its reservation from its first bytes on.
  void reserve_payload(Message& message) const {
    if (callbacks_ && message.payload_reservation == nullptr && message.discarded_payload_bytes == 0) {
      limits_.admit_payload(message, message.payload.size());
    }
  }
  void stop_receiving() {
    callbacks_.reset();
    received_.clear();
  }
  void terminate_sending() {
    if (!std::exchange(is_terminated_, true)) {
      send_queue_.clear();
      queued_byte_count_ = segment_offset_ = 0;
      propagate_event(make_close_error());
    }
  }
  void transmit_next_message() {
    if (is_closing_ && send_queue_.empty()) {
      terminate_sending();
    }
    if (is_transmitting_ || send_queue_.empty() || unread_byte_count_ >= kWindowBytes) {
      return;
    }
    const HostPair hosts{node_->host, peer_node_->host};
    const TimePoint now = state_->loop.get_time();
    Link& link = state_->links[hosts];
    const auto uplink = state_->uplinks.find(hosts.first);
    const auto downlink = state_->downlinks.find(hosts.second);
    AccessLink* access_link = uplink != state_->uplinks.end()       ? &uplink->second
                              : downlink != state_->downlinks.end() ? &downlink->second
                                                                    : nullptr;
    segment_bytes_ = std::min(get_byte_count(send_queue_.front()) - segment_offset_,
                              access_link == nullptr ? SIZE_MAX : kSegmentBytes);
    transmission_begin_time_ = std::max(link.idle_time, now);
    transmission_duration_ = get_transmission_duration(segment_bytes_, state_->get_conditions(hosts).bandwidth_mbit_s);
    if (access_link != nullptr) {
      const Duration duration = get_transmission_duration(segment_bytes_, access_link->bandwidth_mbit_s);
      const TimePoint begin_time = std::max(access_link->idle_time, now);
      access_link->idle_time = begin_time + duration;
      transmission_begin_time_ = std::max(transmission_begin_time_, begin_time);
      transmission_duration_ = std::max(transmission_duration_, duration);
    }
    link.idle_time = transmission_begin_time_ + transmission_duration_;
    link.sent_byte_count += segment_bytes_;
    is_transmitting_ = true;
    state_->loop.post_after(link.idle_time - now, [self = shared_from_this()] { self->finish_transmission(); });
  }
  void finish_transmission() {
    is_transmitting_ = false;
    if (is_terminated_) {
      return;
    }
    segment_offset_ += segment_bytes_;
    if (segment_offset_ < get_byte_count(send_queue_.front())) {
      if (const auto peer = peer_.lock()) {
        peer->reserve_payload(send_queue_.front());
      }
      transmit_next_message();
      return;
    }
    transmitted_.add_message(send_queue_.front(), std::exchange(segment_offset_, 0));
    queued_byte_count_ -= get_byte_count(send_queue_.front());
    unread_byte_count_ += get_byte_count(send_queue_.front());
    propagate_event(std::move(send_queue_.front()));
    send_queue_.pop_front();
    if (callbacks_ && callbacks_->on_sent) {
      node_->loop.post([self = shared_from_this()] {
        if (const auto callbacks = self->callbacks_) {
          callbacks->on_sent();
        }
      });
    }
    transmit_next_message();
  }
  void propagate_event(Event event) {
    if (const auto peer = peer_.lock()) {
      const LinkConditions conditions = state_->get_conditions({node_->host, peer_node_->host});
      const Duration delay = conditions.delay + Duration(state_->generator() % (conditions.jitter.count() + 1));
      peer->in_transit_.emplace_back(state_->loop.get_time() + delay, std::move(event));
      state_->loop.post_after(delay, [peer] { peer->receive_due_events(); });
    }
  }
  bool can_deliver() const { return callbacks_ && !is_paused_ && !received_.empty(); }
  void schedule_delivery() {
    if (can_deliver()) {
      node_->loop.post([self = shared_from_this()] {
        while (self->can_deliver()) {
          self->deliver_next_event();
        }
      });
    }
  }
  void deliver_next_event() {
    const auto callbacks = callbacks_;
    Event event = std::move(received_.front());
    received_.pop_front();
    if (auto* message = std::get_if<Message>(&event)) {
      if (const auto peer = peer_.lock()) {
        peer->unread_byte_count_ -= get_byte_count(*message);
        peer->transmit_next_message();
      }
      if (state_->observer) {
        state_->observer(peer_node_->identity, node_->identity, *message);
      }
      const Status status = limits_.check_sizes(message->header.size(), message->payload.size());
      if (!status.is_ok()) {
        stop_receiving();
        callbacks->on_closed(status.get_error());
        return;
      }
      reserve_payload(*message);
      if (message->discarded_payload_bytes > 0) {
        message->payload = {};
      }
      callbacks->on_message(std::move(*message));
      return;
    }
    close_abruptly();
    callbacks->on_closed(std::get<Error>(event));
  }

  std::shared_ptr<State> state_;
  std::shared_ptr<Node> node_;
  std::shared_ptr<Node> peer_node_;
  std::weak_ptr<Socket> peer_;

  std::deque<Message> send_queue_;
  size_t queued_byte_count_ = 0;
  size_t unread_byte_count_ = 0;
  uint64_t sent_byte_count_ = 0;
  uint64_t delivered_byte_count_ = 0;
  ByteCounts transmitted_;     // Of complete messages.
  size_t segment_offset_ = 0;  // In the first queued message.
  size_t segment_bytes_ = 0;
  TimePoint transmission_begin_time_;
  Duration transmission_duration_{};
  bool is_transmitting_ = false;
  bool is_closing_ = false;
  bool is_terminated_ = false;
  bool is_stalled_ = false;

  std::deque<std::pair<TimePoint, Event>> in_transit_;
  std::deque<Event> received_;
  ByteCounts arrived_;          // Of complete messages.
  ByteCounts received_counts_;  // At the last count_incomplete_message().
  MessageLimits limits_;
  std::shared_ptr<ConnectionCallbacks> callbacks_;
  bool is_paused_ = false;
};

class SimulatedConnection final : public Connection {
 public:
  explicit SimulatedConnection(std::shared_ptr<Socket> socket) : socket_(std::move(socket)) {}
  ~SimulatedConnection() override {
    if (socket_->get_node().is_alive) {
      socket_->close_gracefully();
    }
  }

  const Identity& get_peer() const override { return socket_->get_peer_node().identity; }
  void start_receiving(MessageLimits limits, ConnectionCallbacks callbacks) override {
    socket_->start_receiving(std::move(limits), std::move(callbacks));
  }
  void set_receiving_paused(bool is_paused) override { socket_->set_paused(is_paused); }
  void send_serialized(std::string header, Payload payload) override {
    socket_->queue_message({std::move(header), Buffer::copy_from(payload.get_bytes())});
  }
  size_t get_queued_byte_count() const override {
    return socket_->get_queued_byte_count() - (is_paced_ ? socket_->get_transmitted_byte_count() : 0);
  }
  uint64_t get_sent_byte_count() const override { return socket_->get_sent_byte_count(); }
  uint64_t read_delivered_byte_count() override { return socket_->read_delivered_byte_count(); }
  ReceiveProgress get_receive_progress() const override { return socket_->get_receive_progress(); }
  void configure_path() override { is_paced_ = true; }

 private:
  bool is_paced_ = false;
  std::shared_ptr<Socket> socket_;
};

class Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  Handshake(std::shared_ptr<State> state, std::shared_ptr<Node> node, Endpoint endpoint, ConnectCallback on_done)
      : state_(std::move(state)),
        node_(std::move(node)),
        endpoint_(std::move(endpoint)),
        on_done_(std::move(on_done)) {}

  void start_handshake() {
    state_->loop.post_after(get_round_trip(), [self = shared_from_this()] { self->reach_listener(); });
    state_->loop.post_after(kHandshakeTimeout, [self = shared_from_this()] {
      self->report_error(make_error(ErrorCode::kDeadlineExceeded, "the handshake timed out"));
    });
  }

 private:
  Duration get_round_trip() { return 2 * state_->get_conditions({node_->host, endpoint_.address.host}).delay; }
  bool is_pending() const { return on_done_ && node_->is_alive; }

  void reach_listener() {
    if (!is_pending()) {
      return;
    }
    const std::string& host = endpoint_.address.host;
    if (state_->is_blocked(node_->host, host) || state_->is_blocked(host, node_->host)) {
      state_->loop.post_after(kRetransmissionInterval, [self = shared_from_this()] { self->reach_listener(); });
      return;
    }
    const auto position = state_->acceptors.find(endpoint_.address);
    if (position == state_->acceptors.end()) {
      report_error(make_error(ErrorCode::kUnavailable, "connection refused"));
    } else if (const auto acceptor = position->second; acceptor->node->identity != endpoint_.identity) {
      report_error(make_error(ErrorCode::kPermissionDenied, "the peer is {}", acceptor->node->identity.to_string()));
    } else {
      acceptor->node->loop.post([self = shared_from_this(), acceptor] { self->accept_connection(*acceptor); });
    }
  }
  void accept_connection(Acceptor& acceptor) {
    if (!acceptor.is_open || !acceptor.node->is_alive || !is_pending()) {
      report_error(make_error(ErrorCode::kUnavailable, "connection reset"));
      return;
    }
    const auto client = std::make_shared<Socket>(state_, node_, acceptor.node);
    const auto server = std::make_shared<Socket>(state_, acceptor.node, node_);
    client->set_peer(server);
    server->set_peer(client);
    state_->sockets.insert(state_->sockets.end(), {client, server});
    node_->loop.post_after(get_round_trip(),
                           [node = node_, client, on_done = std::exchange(on_done_, nullptr)]() mutable {
                             if (node->is_alive) {
                               on_done(std::unique_ptr<Connection>(std::make_unique<SimulatedConnection>(client)));
                             }
                           });
    acceptor.on_accepted(std::make_unique<SimulatedConnection>(server));
  }
  void report_error(const Error& error) {
    if (is_pending()) {
      node_->loop.post([self = shared_from_this(), error, on_done = std::exchange(on_done_, nullptr)]() mutable {
        if (self->node_->is_alive) {
          on_done(add_context(error, "cannot connect to " + self->endpoint_.identity.name));
        }
      });
    }
  }

  std::shared_ptr<State> state_;
  std::shared_ptr<Node> node_;
  Endpoint endpoint_;
  ConnectCallback on_done_;
};

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(std::shared_ptr<State> state, Address address, std::shared_ptr<Acceptor> acceptor)
      : state_(std::move(state)), address_(std::move(address)), acceptor_(std::move(acceptor)) {}
  ~SimulatedListener() override {
    acceptor_->is_open = false;
    std::erase_if(state_->acceptors, [&](const auto& entry) { return entry.second == acceptor_; });
  }

  Address get_address() const override { return address_; }

 private:
  std::shared_ptr<State> state_;
  Address address_;
  std::shared_ptr<Acceptor> acceptor_;
};

class SimulatedNetwork final : public Network {
 public:
  SimulatedNetwork(std::shared_ptr<State> state, Node node)
      : state_(std::move(state)), node_(std::make_shared<Node>(std::move(node))) {}
  ~SimulatedNetwork() override {
    node_->is_alive = false;
    std::erase_if(state_->acceptors, [&](const auto& entry) { return entry.second->node == node_; });
    for (const auto& socket : state_->get_sockets()) {
      if (&socket->get_node() == node_.get()) {
        socket->close_abruptly();
      }
    }
  }

  Result<std::unique_ptr<Listener>> listen_at(const Address& address, AcceptCallback on_accepted) override {
    Address bound_address{node_->host, std::max<uint16_t>(address.port, 1)};
    while (address.port == 0 && state_->acceptors.contains(bound_address)) {
      ++bound_address.port;
    }
    const auto acceptor = std::make_shared<Acceptor>(Acceptor{node_, std::move(on_accepted)});
    if (!state_->acceptors.emplace(bound_address, acceptor).second) {
      return make_error(ErrorCode::kUnavailable, "cannot listen at {}: address in use", bound_address.to_string());
    }
    return std::unique_ptr<Listener>(std::make_unique<SimulatedListener>(state_, bound_address, acceptor));
  }
  void connect_to(const Endpoint& endpoint, ConnectCallback on_done) override {
    std::make_shared<Handshake>(state_, node_, endpoint, std::move(on_done))->start_handshake();
  }

 private:
  std::shared_ptr<State> state_;
  std::shared_ptr<Node> node_;
};

void release_held_events(State& state) {
  for (const auto& socket : state.get_sockets()) {
    socket->receive_due_events();
  }
}

}  // namespace

SimulatedInternet::SimulatedInternet(EventLoop& loop, uint64_t seed)
    : state_(std::make_shared<State>(State{loop, std::mt19937_64(seed)})) {}

std::unique_ptr<Network> SimulatedInternet::create_network(const std::string& host, const Identity& identity,
                                                           EventLoop& node_loop) {
  return std::make_unique<SimulatedNetwork>(state_, Node{host, identity, node_loop});
}

std::unique_ptr<Network> SimulatedInternet::create_network(const std::string& host, const Identity& identity) {
  return create_network(host, identity, state_->loop);
}

void SimulatedInternet::set_default_conditions(const LinkConditions& conditions) {
  state_->default_conditions = conditions;
}

void SimulatedInternet::set_link_conditions(const std::string& host, const std::string& other_host,
                                            const LinkConditions& conditions) {
  state_->links[{host, other_host}].conditions = conditions;
  state_->links[{other_host, host}].conditions = conditions;
}

void SimulatedInternet::set_access_link(const std::string& host, double uplink_mbit_s, double downlink_mbit_s) {
  state_->uplinks[host].bandwidth_mbit_s = uplink_mbit_s;
  state_->downlinks[host].bandwidth_mbit_s = downlink_mbit_s;
}

void SimulatedInternet::set_partitioned(const std::string& source_host, const std::string& destination_host,
                                        bool is_partitioned) {
  state_->links[{source_host, destination_host}].is_partitioned = is_partitioned;
  release_held_events(*state_);
}

void SimulatedInternet::set_isolated(const std::string& host, bool is_isolated) {
  if (is_isolated) {
    state_->isolated_hosts.insert(host);
  } else {
    state_->isolated_hosts.erase(host);
    release_held_events(*state_);
  }
}

void SimulatedInternet::reset_connections(const std::string& host, const std::string& other_host) {
  for (const auto& socket : state_->get_sockets()) {
    if (socket->connects_hosts(host, other_host)) {
      socket->reset_connection();
    }
  }
}

void SimulatedInternet::stall_connections(const std::string& host, const std::string& other_host) {
  for (const auto& socket : state_->get_sockets()) {
    if (socket->connects_hosts(host, other_host)) {
      socket->stall_connection();
    }
  }
}

void SimulatedInternet::set_message_observer(MessageObserver observer) { state_->observer = std::move(observer); }

uint64_t SimulatedInternet::get_sent_byte_count(const std::string& source_host,
                                                const std::string& destination_host) const {
  return state_->links[{source_host, destination_host}].sent_byte_count;
}

}  // namespace twinfer::transport::testing
