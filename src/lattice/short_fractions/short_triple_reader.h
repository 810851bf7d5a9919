// Triples whose fractions are sized by the norm of W instead of its ring. They need shares W_i modulo q = 2^64.
//
// The messages are those of triple_scheme.h, with W_i in place of B_i. Each party adds both parties' rounded messages:
// the digests to D, the keys to c, and the fractions and corrections to psi. Then
//
//   v_i = W_i * psi + (2^k / q) (u_i c - D s_i)
//
// is a share of W * (A_0 + A_1) plus noise, in which only the short W multiplies the fractions' rounding errors. That
// resembles the distributed decryption of Boyle, Kohl and Scholl, "Homomorphic Secret Sharing from Lattices Without
// FHE" (Eurocrypt 2019). A share of C is v_i - (F + 2 B_i) * A_i. The online product would add that term again, so both
// omit it. See protocol::BundleHalf::omits_mask_products.
//
// The rules of triple_reader.h apply.
#pragma once

#include "lattice/bundle_writer.h"
#include "lattice/digest_batches.h"
#include "lattice/product_sums.h"

namespace twinfer::lattice {

// The party's messages of one schedule, each from its write task until the partner's arrives.
class OwnMessages {
 public:
  // `schedule` outlives this object.
  explicit OwnMessages(const Schedule& schedule) : schedule_(schedule), messages_(schedule.tasks.size()) {}

  void keep_message(size_t task_index, Bytes message);
  // Calls `visit` with each step of a task that is no kWrite task, and its part of both parties' messages.
  void visit_steps(size_t task_index, Bytes received, const std::function<void(const Step&, Bytes, Bytes)>& visit);
  // Requires that all tasks have run.
  bool has_intact_memory() const { return checksum_->get_balance() == 0; }

 private:
  const Schedule& schedule_;
  std::vector<Buffer> messages_;  // By the index of the reading task.
  std::unique_ptr<ring::ChecksumBalance> checksum_ = std::make_unique<ring::ChecksumBalance>();
};

// The scaled spectra of the sums of both parties' digests.
class DigestSums : public DigestBatches {
 public:
  explicit DigestSums(std::shared_ptr<const TripleScheme> scheme)
      : DigestBatches(std::move(scheme)), own_messages_(get_scheme().mask_schedule) {}

  // Follows each kWrite task of the mask's schedule.
  void keep_message(size_t task_index, Bytes message) { own_messages_.keep_message(task_index, message); }
  // Runs a kRead task.
  void run_task(size_t task_index, Bytes received);
  bool had_intact_messages() const { return own_messages_.has_intact_memory(); }

 private:
  OwnMessages own_messages_;
};

// Computes one party's shares of W * (A_0 + A_1) for one bundle. The methods are those of BasicTripleReader.
class ShortTripleReader {
 public:
  ShortTripleReader(const ShortBundleWriter& writer, const DigestSums& digests, bool rounds_up);

  // Follows each kWrite task of the bundle's schedule.
  void keep_message(size_t task_index, Bytes message) { own_messages_.keep_message(task_index, message); }
  void run_task(size_t task_index, Bytes received, const ProductSink& sink);
  bool has_intact_memory() const;

 private:
  void read_samples(const Step& step, Bytes own, Bytes received);
  void multiply_polynomials(const Step& step, FloatArray& batch);
  void convolve_tile(const Step& step);

  const ShortBundleWriter& writer_;
  const DigestSums& digests_;
  const Layout& layout_;
  OwnMessages own_messages_;
  std::vector<FloatArray> keys_;
  // By opening: psi times 2^fraction_bits, indexed by tile and then as Opening::get_slice_depth() says.
  std::vector<ring::WideRingArray> tiles_;
  ProductSums<uint32_t> sums_;
  ring::ChecksumBalance checksum_;  // Of `keys_` and `tiles_`, plus the number of damaged arrays of the mask.
};

}  // namespace twinfer::lattice
