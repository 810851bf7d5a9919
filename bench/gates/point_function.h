// XOR shares of [x < threshold] for a public x, from a distributed point function with a tree of seeds whose leaves
// hold 128 results. A node's lowest bit is its control bit. The parties' control bits differ exactly on the threshold's
// path, so x < threshold if x leaves that path to the left. All functions handle one block of elements.
#pragma once

#include <openssl/evp.h>

#include <array>
#include <memory>
#include <vector>

#include "ring/bit_packing.h"

namespace twinfer::protocol {

using TreeNode = unsigned __int128;
template <typename T>
using BlockOf = std::array<T, ring::kBlockElementCount>;

// The part of a key that both parties need. Their roots are pseudorandom.
struct CorrectionWords {
  struct Level {
    BlockOf<TreeNode> left;
    BlockOf<bool> control_bits_differ;  // The right child's correction is the left one's, up to the control bit.
  };
  std::vector<Level> levels;
  BlockOf<TreeNode> leaves;
};

unsigned count_correction_bits(unsigned domain_bits);

class PointFunction {
 public:
  PointFunction();

  // The control bits of the two roots must differ.
  CorrectionWords generate_key(unsigned domain_bits, const BlockOf<uint32_t>& thresholds,
                               std::array<BlockOf<TreeNode>, 2> roots) const;
  BlockOf<bool> evaluate_less_than(unsigned domain_bits, const CorrectionWords& key, BlockOf<TreeNode> roots,
                                   const BlockOf<uint32_t>& points) const;

 private:
  // Fixed-key AES in Matyas-Meyer-Oseas mode, with `get_direction(index)` in place of the control bit.
  template <typename Direction>
  BlockOf<TreeNode> expand_nodes(const BlockOf<TreeNode>& nodes, const Direction& get_direction) const;

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher_;
};

}  // namespace twinfer::protocol
