#include "wire_recorder.h"

#include <cstring>

#include "client.pb.h"
#include "dealer.pb.h"
#include "model/digest.h"
#include "peer.pb.h"
#include "transport/parity.h"

namespace twinfer::faults {
namespace {

using identity::Role;

// The scans of a run differ only in their first pixels. So a mask that is used twice repeats the middle of a payload,
// although not the whole payload.
constexpr size_t kFingerprintedBytes = 64;
constexpr size_t kMinFingerprintedBytes = 16;

std::string format_hex(const std::string& bytes) {
  return fmt::format("{:02x}", fmt::join(model::view_as_bytes(bytes), ""));
}

nlohmann::json describe_proposal(const wire::PeerProposal& proposal) {
  const wire::PeerRecord& record = proposal.record();
  nlohmann::json scans = nlohmann::json::array();
  for (const wire::PeerConsumedBundle& bundle : record.bundles()) {
    scans.push_back({{"attempt", format_hex(bundle.attempt_id())}, {"bundle", format_hex(bundle.bundle_id())}});
  }
  return {{"session", format_hex(record.session_id())},  {"sequence_number", record.sequence_number()},
          {"version", format_hex(record.version_id())},  {"batch", proposal.batch_id()},
          {"mask", format_hex(record.weight_mask_id())}, {"scans", scans}};
}

bool has_parity_tag(const transport::Message& message) {
  return message.header.size() == pipeline::kFrameHeaderBytes + sizeof(transport::ParityTag);
}

}  // namespace

Result<pipeline::FrameHeader> parse_frame(const transport::Message& message) {
  Bytes header = model::view_as_bytes(message.header);
  if (has_parity_tag(message)) {
    transport::ParityTag tag;
    std::memcpy(&tag, &header[pipeline::kFrameHeaderBytes], sizeof(tag));
    header = tag.is_parity == 0 ? header.first(pipeline::kFrameHeaderBytes) : header;
  }
  return pipeline::parse_frame_header(header);
}

WireRecorder::WireRecorder(const std::string& path_prefix)
    : events_(path_prefix + ".jsonl"), fingerprints_(path_prefix + ".fingerprints", std::ios::binary) {}

void WireRecorder::record_message(const Direction& direction, const transport::Message& message) {
  if (direction.sender.role == Role::kDealer) {
    record_dealer_response(direction, message);
  } else if (direction.sender.role == Role::kHospital) {
    record_client_request(direction, message);
  } else if (direction.receiver.role == Role::kHospital) {
    record_client_response(direction, message);
  } else if (direction.receiver.role == Role::kServer) {
    record_peer_message(direction, message);
  } else if (const auto request = message.parse_header<wire::DealerRequest>(); request->has_order()) {
    const wire::BundleOrder& order = request->order();
    write_event(direction, "order",
                {{"bundle", format_hex(order.bundle_id())},
                 {"session", format_hex(order.session_id())},
                 {"version", format_hex(order.version_id())},
                 {"mask", format_hex(order.weight_mask_id())},
                 {"mask_seed_hash", std::hash<std::string>()(order.weight_mask_seed())},
                 {"payload_hash", std::hash<std::string_view>()(model::view_as_text(message.payload))}});
  }
}

void WireRecorder::record_close(const Direction& direction) { write_event(direction, "close", {}); }

void WireRecorder::flush_files() {
  events_.flush();
  fingerprints_.flush();
  TWINFER_CHECK(events_ && fingerprints_);
}

bool WireRecorder::check_retransmission(const Direction& direction, const transport::Message& message) {
  return retransmissions_.check_retransmission(direction.sender.name, resumption_numbers_[direction.connection_index],
                                               message.header, model::view_as_text(message.payload));
}

void WireRecorder::record_peer_message(const Direction& direction, const transport::Message& message) {
  if (const auto frame = parse_frame(message); frame.is_ok()) {
    if (frame->kind == pipeline::FrameKind::kMessage && !check_retransmission(direction, message)) {
      const std::string flow = pipeline::format_flow_id(frame->flow);
      const auto [entry, is_new] =
          first_event_indices_.try_emplace(direction.sender.name + frame->session.to_bytes() + flow);
      if (is_new) {
        entry->second = write_event(direction, std::holds_alternative<pipeline::JobId>(frame->flow) ? "job" : "flow",
                                    {{"session", frame->session.to_hex()}, {"flow", flow}});
      }
      write_fingerprint(entry->second, direction.sender.name + message.header.substr(0, pipeline::kFrameHeaderBytes),
                        message.payload);
    }
    return;
  }
  if (data_connection_indices_.contains(direction.connection_index)) {
    // A loss probe, or a parity message, which is the XOR of recorded frames.
    TWINFER_CHECK((message.header.empty() && message.payload.empty()) || has_parity_tag(message));
    return;
  }
  TWINFER_CHECK(message.payload.empty());
  const auto control = message.parse_header<wire::PeerMessage>();
  if (const auto number = server::testing::find_resumption_number(*control)) {
    resumption_numbers_[direction.connection_index] = *number;
  }
  if ((control->has_proposal() || control->has_bundle_order()) && check_retransmission(direction, message)) {
    return;
  }
  if (control->has_join()) {
    data_connection_indices_.insert(direction.connection_index);
  } else if (control->has_resumption()) {
    write_event(direction, "resumption", {});
  } else if (control->has_proposal()) {
    write_event(direction, "proposal", describe_proposal(control->proposal()));
  } else if (control->has_bundle_order()) {
    write_event(direction, "leader_order",
                {{"bundle", format_hex(control->bundle_order().bundle_id())},
                 {"mask", format_hex(control->bundle_order().weight_mask_id())}});
  } else if (control->has_accepted_sequence_number()) {
    write_event(direction, "acceptance", {{"sequence_number", control->accepted_sequence_number()}});
  }
}

void WireRecorder::record_dealer_response(const Direction& direction, const transport::Message& message) {
  const auto response = message.parse_header<wire::DealerResponse>();
  const std::string half = direction.receiver.name + response->bundle_id();
  if (response->has_seed()) {
    first_event_indices_[half] = write_event(direction, "seed", {{"bundle", format_hex(response->bundle_id())}});
    write_fingerprint(first_event_indices_[half], half, model::view_as_bytes(response->seed().seed()));
  } else if (response->has_chunk_index()) {
    write_fingerprint(first_event_indices_.at(half), half + std::to_string(response->chunk_index()), message.payload);
  }
}

void WireRecorder::record_client_request(const Direction& direction, const transport::Message& message) {
  if (const auto request = message.parse_header<wire::ClientRequest>(); request->has_attempt()) {
    const wire::Attempt& attempt = request->attempt();
    const uint64_t event_index =
        write_event(direction, "attempt",
                    {{"attempt", format_hex(attempt.attempt_id())}, {"version", format_hex(attempt.version_id())}});
    write_fingerprint(event_index, direction.receiver.name + attempt.attempt_id(), message.payload);
  }
}

void WireRecorder::record_client_response(const Direction& direction, const transport::Message& message) {
  const auto response = message.parse_header<wire::ClientResponse>();
  const wire::AttemptUpdate& update = response->update();
  nlohmann::json fields = {{"attempt", format_hex(update.attempt_id())}};
  if (update.has_accepted() || update.has_failed()) {
    write_event(direction, update.has_accepted() ? "accepted" : "failed", fields);
  } else if (update.has_refused()) {
    fields["retry_delay_ms"] = update.refused().retry_delay_ms();
    fields["error"] = update.refused().error().message();
    write_event(direction, "refused", fields);
  } else if (update.has_output()) {
    fields["version"] = format_hex(update.output().version_id());
    fields["bundle"] = format_hex(update.output().bundle_id());
    write_event(direction, "output", fields);
  }
}

uint64_t WireRecorder::write_event(const Direction& direction, const char* kind, nlohmann::json fields) {
  fields["kind"] = kind;
  fields["time_s"] = to_seconds(std::chrono::system_clock::now().time_since_epoch());
  fields["connection"] = direction.connection_index;
  fields["sender"] = direction.sender.name;
  fields["receiver"] = direction.receiver.name;
  events_ << fields << '\n';
  return event_count_++;
}

void WireRecorder::write_fingerprint(uint64_t event_index, const std::string& address, Bytes content) {
  FingerprintRecord record{.address = std::hash<std::string>()(address), .event_index = event_index};
  if (content.size() >= kMinFingerprintedBytes) {
    const size_t size = std::min(content.size(), kFingerprintedBytes);
    const Bytes middle = content.subspan((content.size() - size) / 2, size);
    record.content = std::hash<std::string_view>()(model::view_as_text(middle));
  }
  fingerprints_.write(reinterpret_cast<const char*>(&record), sizeof(record));
}

}  // namespace twinfer::faults
