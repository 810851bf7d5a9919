#include "client/testing/fake_pair.h"

#include <algorithm>

#include "model/input_share.h"
#include "model/sharing.h"
#include "model/testing/test_models.h"
#include "wire/load_codec.h"

namespace twinfer::client::testing {

FakeModel create_fake_model(uint64_t seed) { return create_fake_model(seed, model::testing::build_tiny_model(seed)); }

FakeModel create_fake_model(uint64_t seed, const model::CompiledModel& compiled) {
  if (compiled.validation.canary_digest) {
    const std::array<model::ModelShare, 2> shares = *model::share_model(compiled, {{static_cast<uint8_t>(seed)}});
    return {shares[0].version,
            *model::Evaluator::create(compiled.manifest.program, compiled.parameters),
            {shares[0].get_canary_key(), shares[1].get_canary_key()}};
  }
  return {*model::create_version(compiled.manifest, {model::Digest{static_cast<uint8_t>(seed)}}),
          *model::Evaluator::create(compiled.manifest.program, compiled.parameters)};
}

wire::SignedRecord sign_record(const model::ModelVersion& version, model::RecordKind kind, uint64_t sequence,
                               const std::string& organisation) {
  return model::sign_lifecycle_record(
      {kind, version.manifest.name, sequence, version.id},
      identity::testing::FakeSigner({identity::Role::kVendor, organisation, organisation}));
}

FakePair::FakePair(EventLoop& loop, transport::testing::SimulatedInternet& internet, uint32_t id,
                   const std::vector<FakeModel>& models)
    : loop_(loop), models_(models), entry_{.id = id} {
  for (size_t party_index = 0; party_index < 2; ++party_index) {
    const std::string name = fmt::format("pair{}-party{}", id, party_index);
    config::Endpoint& server = entry_.servers[party_index];
    server = {{name, 1}, {identity::Role::kServer, fmt::format("operator{}", party_index), name}};
    networks_[party_index] = internet.create_network(name, server.identity);
    listeners_[party_index] = *networks_[party_index]->listen_at(server.address, [this, party_index](auto connection) {
      accept_connection(party_index, std::move(connection));
    });
  }
  report_load_periodically();
}

void FakePair::accept_connection(size_t party_index, std::unique_ptr<transport::Connection> new_connection) {
  transport::Connection& connection = *connections_.emplace_back(std::move(new_connection));
  const auto handle_message = [this, party_index, &connection](const transport::Message& message) {
    const wire::ClientRequest request = *message.parse_header<wire::ClientRequest>();
    if (request.has_attempt()) {
      handle_share(party_index, connection, request.attempt(), message.payload);
    } else if (request.has_model_query()) {
      answer_query(connection, request.model_query());
    } else if (request.has_lifecycle_record()) {
      received_records.push_back(*model::parse_lifecycle_record(request.lifecycle_record()));
    } else if (request.has_demands()) {
      has_demand = request.demands().ByteSizeLong() > 0;
    } else if (request.has_cancelled_attempt_id()) {
      cancelled_attempt_ids.insert(request.cancelled_attempt_id());
    }
  };
  connection.start_receiving({.max_payload_bytes = 1 << 20},
                             {.on_message = handle_message, .on_closed = [](const Error&) {}});
  send_load_report(connection);
}

void FakePair::send_load_report(transport::Connection& connection) const {
  wire::ClientResponse response;
  response.mutable_load()->set_is_ready(is_ready && !is_partner_silent);
  response.mutable_load()->set_is_partner_silent(is_partner_silent);
  response.mutable_load()->set_running_scan_count(running_scan_count_ + background_scan_count);
  response.mutable_load()->set_penalty_us(encode_microseconds(penalty));
  response.mutable_load()->set_token_count(admission::kStudyScanCount);
  if (reports_lag) {
    for (const auto& [id, attempt] : attempts) {
      response.mutable_load()->add_lagging_attempt_ids(id);
    }
  }
  if (remaining_time) {
    for (const auto& [id, attempt] : attempts) {
      wire::LoadReport::RunningAttempt& entry = *response.mutable_load()->add_running_attempts();
      entry.set_attempt_id(id);
      entry.set_remaining_time_us(encode_microseconds(*remaining_time));
    }
  }
  wire::VersionLoad& version = *response.mutable_load()->add_versions();
  version.set_version_id(models_[activation_sequence - 1].version->id.to_bytes());
  version.set_bundle_count(bundle_count);
  encode_load({.idle_latency = idle_latency,
               .is_profile_current = idle_latency > Duration::zero(),
               .penalty = penalty,
               .delay_ratio = delay_ratio,
               .backlog = (running_scan_count_ + background_scan_count) * scan_time,
               .scan_time = scan_time,
               .pool_deficit = pool_deficit,
               .slot_count = bundle_count,
               .spare_slot_count = bundle_count},
              version);
  connection.send_message(response);
}

void FakePair::report_load_periodically() {
  for (const auto& connection : connections_) {
    send_load_report(*connection);
  }
  loop_.post_after(std::chrono::milliseconds(100), lifetime_.bind_callback([this] { report_load_periodically(); }));
}

void FakePair::answer_query(transport::Connection& connection, const wire::ModelQuery& query) const {
  const model::ModelVersion& version = *models_[activation_sequence - 1].version;
  wire::ClientResponse response;
  wire::ModelAnswer& answer = *response.mutable_model_answer();
  *answer.mutable_query() = query;
  answer.set_version_id(version.id.to_bytes());
  *answer.add_records() = sign_record(version, model::RecordKind::kActivation, activation_sequence);
  if (query.model_name() != version.manifest.name) {
    answer.mutable_error()->set_code(static_cast<uint32_t>(ErrorCode::kNotFound));
  }
  connection.send_message(response,
                          Buffer::copy_from(model::view_as_bytes(forged_description.value_or(version.description))));
}

void FakePair::handle_share(size_t party_index, transport::Connection& connection, const wire::Attempt& header,
                            Bytes payload) {
  ReceivedAttempt& attempt = attempts[header.attempt_id()];
  attempt.header = header;
  attempt.time = loop_.get_time();
  attempt.connections[party_index] = &connection;
  if (header.is_seed()) {
    Seed seed;
    TWINFER_CHECK(payload.size() == seed.bytes.size());
    std::ranges::copy(payload, seed.bytes.begin());
    const RingArray share =
        model::expand_input_share(seed, model::get_input_shape(models_[0].version->manifest).get_element_count());
    attempt.shares[party_index].assign(share.begin(), share.end());
    attempt.seed_party_index = party_index;
  } else {
    attempt.shares[party_index].resize(payload.size() / sizeof(uint32_t));
    std::memcpy(attempt.shares[party_index].data(), payload.data(), payload.size());
  }
  if (attempt.connections[1 - party_index] == nullptr || drops_attempts) {
    return;
  }
  wire::ClientResponse response;
  response.mutable_update()->set_attempt_id(header.attempt_id());
  if (refusal) {
    *response.mutable_update()->mutable_refused() = *refusal;
  } else {
    response.mutable_update()->mutable_accepted();
    ++running_scan_count_;
    loop_.post_after(service_time, lifetime_.bind_callback([this, &attempt] { send_outputs(attempt); }));
  }
  for (transport::Connection* receiver : attempt.connections) {
    receiver->send_message(response);
  }
}

void FakePair::send_outputs(const ReceivedAttempt& attempt) {
  if (is_partner_silent) {
    loop_.post_after(std::chrono::milliseconds(10),
                     lifetime_.bind_callback([this, &attempt] { send_outputs(attempt); }));
    return;
  }
  --running_scan_count_;
  std::vector<uint32_t> input(attempt.shares[0].size());
  std::ranges::transform(attempt.shares[0], attempt.shares[1], input.begin(), std::plus());
  const auto model = std::ranges::find(models_, attempt.header.version_id(),
                                       [](const FakeModel& candidate) { return candidate.version->id.to_bytes(); });
  const model::Evaluation evaluation = *model->evaluator.evaluate_with_clamp_count(input);
  std::vector<int64_t> logits = evaluation.logits_fixed_point;
  if (edit_logits) {
    edit_logits(input, logits);
  }
  for (size_t party_index = 0; party_index < 2; ++party_index) {
    Buffer payload(logits.size() * sizeof(uint32_t));
    for (size_t index = 0; index < logits.size(); ++index) {
      const uint32_t mask = attempt.shares[0][index];
      const uint32_t share = party_index == 0 ? mask : static_cast<uint32_t>(logits[index]) - mask;
      std::memcpy(&payload[index * sizeof(share)], &share, sizeof(share));
    }
    wire::ClientResponse response;
    response.mutable_update()->set_attempt_id(attempt.header.attempt_id());
    wire::OutputShare& output = *response.mutable_update()->mutable_output();
    output.set_version_id(attempt.header.version_id());
    output.set_bundle_id(attempt.header.attempt_id());
    output.set_canary_key(model->canary_keys[party_index]);
    output.set_out_of_range_sum(attempt.shares[0][0] + (evaluation.is_out_of_range() ? party_index : 0));
    if (party_index == 1 && corrupt_follower_output) {
      corrupt_follower_output(output, payload);
    }
    attempt.connections[party_index]->send_message(response, std::move(payload));
  }
}

}  // namespace twinfer::client::testing
