#include "simulation/malformed_client.h"

namespace twinfer::simulation {

using identity::Role;

MalformedClient::MalformedClient(Environment& environment, const std::string& name, const config::PairEntry& pair,
                                 const model::ModelVersion& version, Duration duration)
    : generator_(environment.generator),
      version_(version),
      process_(environment,
               {generator_.draw_event(70) ? Role::kHospital : generator_.draw_element({Role::kDealer, Role::kServer}),
                name, name}) {
  environment.checker.add_faulty_client(name);
  for (size_t index = 0; index < connections_.size(); ++index) {
    process_.network.connect_to(pair.servers[index], [this, index](auto connection) {
      if (connection.is_ok()) {
        connections_[index] = *std::move(connection);
        connections_[index]->start_receiving(
            {.max_payload_bytes = model::kMaxDescriptionBytes},
            {.on_message = [](auto /*message*/) {}, .on_closed = [](auto /*error*/) {}});
        connections_[index]->set_receiving_paused(generator_.draw_event(30));
      }
    });
  }
  constexpr size_t kRequestCount = 16;
  for (size_t index = 0; index < kRequestCount; ++index) {
    process_.loop.post_after(generator_.draw_duration(duration), [this] { send_request(); });
  }
}

void MalformedClient::send_request() {
  // Few ids, so that they repeat.
  const std::string attempt_id(16, static_cast<char>(generator_.draw_index(6)));
  wire::ClientRequest request;
  size_t payload_bytes = 0;
  if (generator_.draw_event(25)) {
    request.set_cancelled_attempt_id(attempt_id);
  } else if (generator_.draw_event(15)) {
    wire::Demands::Demand& demand = *request.mutable_demands()->add_versions();
    demand.set_version_id(generator_.draw_event(90) ? version_.id.to_bytes() : attempt_id);
    demand.set_priority(generator_.draw_index(4));
    demand.set_age_ms(generator_.draw_element<uint32_t>({0, UINT32_MAX}));
  } else {
    wire::Attempt& attempt = *request.mutable_attempt();
    attempt.set_attempt_id(attempt_id);
    attempt.set_version_id(generator_.draw_event(90) ? version_.id.to_bytes() : attempt_id);
    attempt.set_request_age_ms(generator_.draw_element<uint32_t>({0, 1, 1000, 1000, 1000, UINT32_MAX}));
    attempt.set_is_bulk(generator_.draw_event(40));
    attempt.set_is_probe(generator_.draw_event(10));
    attempt.set_is_seed(generator_.draw_event(30));
    const size_t share_bytes = model::get_input_shape(version_.manifest).get_element_count() * sizeof(uint32_t);
    payload_bytes = generator_.draw_event(20) ? generator_.draw_index(100'000)
                    : attempt.is_seed()       ? sizeof(Seed::bytes)
                                              : share_bytes;
  }
  for (const auto& connection : connections_) {
    std::string header = request.SerializeAsString();
    if (generator_.draw_event(5)) {
      header[generator_.draw_index(header.size())] ^= 1 << generator_.draw_index(8);
    } else if (generator_.draw_event(3)) {
      header.resize(generator_.draw_index(2000));
    }
    if (connection != nullptr && generator_.draw_event(85)) {
      Buffer payload(payload_bytes);
      process_.random.fill_bytes(payload);
      connection->send_serialized(std::move(header), std::move(payload));
    }
  }
}

}  // namespace twinfer::simulation
