// Generates the triple of one Product from random OTs, without a dealer. No I/O.
//
// Party i gets the masks A_i and B_i of the two factors, and C_i, with C_0 + C_1 = A_0 * B_1 + A_1 * B_0. For each
// independent unit, each party writes one message and then reads the partner's. No message depends on a received value,
// and every received value is valid. A crafted message can make C_i depend on the reader's mask, so nothing checks C_i,
// and it leaves its holder only under a fresh mask.
#pragma once

#include <memory>
#include <span>

#include "protocol/ot_gates/ot_gate.h"
#include "protocol/role.h"

namespace twinfer::protocol {

enum TriplePart : size_t { kLeftMask, kRightMask, kProductShare, kTriplePartCount };

// One party's OTs and triple. `words` are whole blocks, whose bits above the ring are ignored.
class TripleStore {
 public:
  virtual ~TripleStore() = default;

  // The planes of one block of TripleExchange::get_ots().
  virtual Bytes get_ot_block(size_t block_index) = 0;
  // Takes each block of each part once.
  virtual void store_blocks(TriplePart part, size_t first_block_index, std::span<const uint64_t> words) = 0;
  // Adds to stored blocks of kProductShare.
  virtual void add_to_share(size_t first_block_index, std::span<const uint64_t> words) = 0;
};

// Immutable and thread-safe.
class TripleExchange {
 public:
  virtual ~TripleExchange() = default;

  // A gate with only slots. A role's side is its index.
  virtual std::shared_ptr<const OtGate> get_ots() const = 0;
  virtual size_t get_ot_block_count() const = 0;
  virtual size_t get_element_count(TriplePart part) const = 0;

  virtual size_t get_unit_count() const = 0;
  virtual size_t get_message_bytes(Role writer, size_t unit_index) const = 0;
  // Must run once per unit and triple.
  virtual void write_unit(Role role, size_t unit_index, TripleStore& store, MutableBytes message) const = 0;
  // Follows the own write_unit().
  virtual void read_unit(Role role, size_t unit_index, TripleStore& store, Bytes received) const = 0;
};

// A vector of `vector_size` elements times a scalar, for each of `scalar_count` scalars. A and C have vector after
// vector. See scalar_triple.cc.
std::shared_ptr<const TripleExchange> create_scalar_exchange(size_t scalar_count, size_t vector_size,
                                                             unsigned ring_bits, unsigned digit_bits);
// The width that minimises a fixed sum of bytes and AES work.
unsigned choose_scalar_digit_bits(size_t vector_size, unsigned ring_bits);

// The square of each element. B is A, and is not stored. See square_triple.cc.
std::shared_ptr<const TripleExchange> create_square_exchange(size_t element_count, unsigned ring_bits);

}  // namespace twinfer::protocol
