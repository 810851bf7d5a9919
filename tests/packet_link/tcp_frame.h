// A frame of a packet socket with PACKET_VNET_HDR that holds TCP over IPv4. With segmentation offload, one frame stands
// for up to 64 KiB of consecutive packets, which share its headers.
#pragma once

#include <arpa/inet.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <optional>
#include <span>
#include <vector>

namespace twinfer::packet_link {

class TcpFrame {
 public:
  // Returns nothing for another protocol. The result refers to `bytes`.
  static std::optional<TcpFrame> parse_frame(std::span<const uint8_t> bytes) {
    TcpFrame frame;
    Headers& headers = frame.headers_;
    std::memcpy(&headers, bytes.data(), std::min(sizeof(Headers), bytes.size()));
    const size_t option_bytes = 4 * size_t{headers.tcp.doff} - sizeof(tcphdr);
    if (bytes.size() < sizeof(Headers) || headers.ethernet.ether_type != htons(ETHERTYPE_IP) ||
        4 * headers.ip.ihl != sizeof(iphdr) || headers.ip.protocol != IPPROTO_TCP ||
        option_bytes > bytes.size() - sizeof(Headers)) {
      return std::nullopt;
    }
    frame.options_ = bytes.subspan(sizeof(Headers), option_bytes);
    frame.payload_ = bytes.subspan(sizeof(Headers) + option_bytes);
    frame.segment_bytes_ = headers.offload.segmentation_type != 0 ? headers.offload.segment_bytes : IP_MAXPACKET;
    return frame;
  }

  size_t get_packet_count() const { return payload_.empty() ? 1 : (payload_.size() - 1) / segment_bytes_ + 1; }

  // The IP length of the packets from `begin` to `end` under one set of headers.
  size_t get_ip_bytes(size_t begin, size_t end) const {
    return sizeof(iphdr) + sizeof(tcphdr) + options_.size() + get_payload(begin, end).size();
  }

  // Returns a frame that carries the packets from `begin` to `end` back to the sender's host, from `source`.
  std::vector<uint8_t> reflect_packets(size_t begin, size_t end, in_addr_t source) const {
    Headers headers = headers_;
    headers.offload.flags = kIsChecksumOffloaded;
    headers.offload.checksum_start = sizeof(ether_header) + sizeof(iphdr);
    headers.offload.checksum_offset = offsetof(tcphdr, check);
    headers.offload.header_bytes = sizeof(ether_header) + get_ip_bytes(0, 0);
    if (end - begin == 1) {
      headers.offload.segmentation_type = 0;
    }
    std::swap(headers.ethernet.ether_dhost, headers.ethernet.ether_shost);
    headers.ip.daddr = headers.ip.saddr;
    headers.ip.saddr = source;
    headers.ip.tot_len = htons(get_ip_bytes(begin, end));
    headers.ip.check = compute_checksum(headers.ip);
    headers.tcp.seq = htonl(ntohl(headers.tcp.seq) + begin * segment_bytes_);
    if (end < get_packet_count()) {
      headers.tcp.th_flags &= ~(TH_FIN | TH_PUSH);
    }
    const auto payload = get_payload(begin, end);
    std::vector<uint8_t> bytes(sizeof(Headers) + options_.size() + payload.size());
    std::memcpy(bytes.data(), &headers, sizeof(Headers));
    std::ranges::copy(payload, std::ranges::copy(options_, bytes.begin() + sizeof(Headers)).out);
    return bytes;
  }

 private:
  // The kernel's virtio_net_hdr, whose header file is not valid C++.
  struct OffloadHeader {
    uint8_t flags;
    uint8_t segmentation_type;  // 0 for a single packet.
    uint16_t header_bytes;
    uint16_t segment_bytes;
    uint16_t checksum_start;
    uint16_t checksum_offset;
  };
  struct Headers {
    OffloadHeader offload;
    ether_header ethernet;
    iphdr ip;
    tcphdr tcp;
  };
  static_assert(sizeof(Headers) == 10 + 14 + 20 + 20);
  // The receiver then skips TCP's checksum, which covers the replaced addresses.
  static constexpr uint8_t kIsChecksumOffloaded = 1;

  static uint16_t compute_checksum(iphdr header) {
    header.check = 0;
    const auto words = std::bit_cast<std::array<uint16_t, sizeof(iphdr) / 2>>(header);
    return 0xffff - std::accumulate(words.begin(), words.end(), 0U) % 0xffff;
  }

  std::span<const uint8_t> get_payload(size_t begin, size_t end) const {
    return payload_.first(std::min(payload_.size(), end * segment_bytes_)).subspan(begin * segment_bytes_);
  }

  Headers headers_{};
  std::span<const uint8_t> options_;
  std::span<const uint8_t> payload_;
  size_t segment_bytes_ = 0;  // The payload of each packet but the last.
};

}  // namespace twinfer::packet_link
