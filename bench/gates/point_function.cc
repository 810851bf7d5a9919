#include "point_function.h"

#include "base/check.h"

namespace twinfer::protocol {
namespace {

constexpr unsigned kLeafBits = 7;
constexpr uint32_t kLeafMask = (1U << kLeafBits) - 1;
constexpr size_t kCount = ring::kBlockElementCount;

bool get_bit(uint32_t value, unsigned index) { return (value >> index) & 1; }
TreeNode select_if_controlled(TreeNode node, TreeNode value) { return -(node & 1) & value; }

TreeNode get_correction(const CorrectionWords::Level& level, size_t index, bool direction) {
  return level.left[index] ^ (direction & level.control_bits_differ[index]);
}

}  // namespace

unsigned count_correction_bits(unsigned domain_bits) {
  return domain_bits <= kLeafBits ? 1U << domain_bits : (domain_bits - kLeafBits) * 129 + 128;
}

PointFunction::PointFunction() : cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  const std::array<uint8_t, 16> key{};
  TWINFER_CHECK(EVP_EncryptInit_ex(cipher_.get(), EVP_aes_128_ecb(), nullptr, key.data(), nullptr) == 1);
}

template <typename Direction>
BlockOf<TreeNode> PointFunction::expand_nodes(const BlockOf<TreeNode>& nodes, const Direction& get_direction) const {
  BlockOf<TreeNode> inputs;
  BlockOf<TreeNode> outputs;
  for (size_t index = 0; index < kCount; ++index) {
    inputs[index] = (nodes[index] & ~TreeNode{1}) | get_direction(index);
  }
  int byte_count = sizeof(inputs);
  TWINFER_CHECK(EVP_EncryptUpdate(cipher_.get(), reinterpret_cast<uint8_t*>(outputs.data()), &byte_count,
                                  reinterpret_cast<const uint8_t*>(inputs.data()), byte_count) == 1);
  std::ranges::transform(inputs, outputs, outputs.begin(), std::bit_xor());
  return outputs;
}

CorrectionWords PointFunction::generate_key(unsigned domain_bits, const BlockOf<uint32_t>& thresholds,
                                            std::array<BlockOf<TreeNode>, 2> roots) const {
  auto& nodes = roots;
  CorrectionWords key;
  key.levels.reserve(domain_bits - std::min(domain_bits, kLeafBits));
  for (unsigned bit_index = domain_bits; bit_index-- > kLeafBits;) {
    const auto get_on_path = [&](size_t index) { return get_bit(thresholds[index], bit_index); };
    const auto get_off_path = [&](size_t index) { return !get_on_path(index); };
    const std::array on_path{expand_nodes(nodes[0], get_on_path), expand_nodes(nodes[1], get_on_path)};
    const std::array off_path{expand_nodes(nodes[0], get_off_path), expand_nodes(nodes[1], get_off_path)};
    CorrectionWords::Level& level = key.levels.emplace_back();
    for (size_t index = 0; index < kCount; ++index) {
      const TreeNode correction = off_path[0][index] ^ off_path[1][index];
      level.control_bits_differ[index] = ~(correction ^ on_path[0][index] ^ on_path[1][index]) & 1;
      level.left[index] = correction ^ (get_off_path(index) & level.control_bits_differ[index]);
      for (const size_t party : {0, 1}) {
        nodes[party][index] =
            on_path[party][index] ^
            select_if_controlled(nodes[party][index], get_correction(level, index, get_on_path(index)));
      }
    }
  }
  const auto get_left = [](size_t) { return false; };
  const std::array leaves{expand_nodes(nodes[0], get_left), expand_nodes(nodes[1], get_left)};
  for (size_t index = 0; index < kCount; ++index) {
    key.leaves[index] = leaves[0][index] ^ leaves[1][index] ^ ((TreeNode{1} << (thresholds[index] & kLeafMask)) - 1);
  }
  return key;
}

BlockOf<bool> PointFunction::evaluate_less_than(unsigned domain_bits, const CorrectionWords& key,
                                                BlockOf<TreeNode> roots, const BlockOf<uint32_t>& points) const {
  auto& nodes = roots;
  BlockOf<bool> results{};
  unsigned bit_index = domain_bits;
  for (const CorrectionWords::Level& level : key.levels) {
    --bit_index;
    const auto get_direction = [&](size_t index) { return get_bit(points[index], bit_index); };
    const BlockOf<TreeNode> children = expand_nodes(nodes, get_direction);
    for (size_t index = 0; index < kCount; ++index) {
      const bool direction = get_direction(index);
      const TreeNode child =
          children[index] ^ select_if_controlled(nodes[index], get_correction(level, index, direction));
      results[index] ^= (child ^ nodes[index]) & (direction ? 0 : 1);
      nodes[index] = child;
    }
  }
  const BlockOf<TreeNode> leaves = expand_nodes(nodes, [](size_t) { return false; });
  for (size_t index = 0; index < kCount; ++index) {
    const TreeNode leaf = leaves[index] ^ select_if_controlled(nodes[index], key.leaves[index]);
    results[index] ^= (leaf >> (points[index] & kLeafMask)) & 1;
  }
  return results;
}

}  // namespace twinfer::protocol
