// Beaver triples for convolutions from ring-LWE, in one message per party.
//
// Party i has a share B_i of a weight mask. For each bundle it obtains a pseudorandom input mask A_i and a share of
// C = (B_0 - B_1) * (A_1 - A_0). With public polynomials a_j, each party sends:
//
//   per weight mask and output channel:  the digest D = round((p / q) (sum_j w_j a_j + u a_0 + e')), where w_j is B_i;
//   per bundle and tile:                 the key c_0 = round((p / q) (a_0 s + e_0)), and the fractions of
//                                        (2^k / q) (a_j s + e_j), whose integer parts define -A_i and are not sent.
//
// Then B_i * fractions + (2^k / p) (u c_0 - D s), with the partner's fractions, key and digest, is a share of
// B_0 * A_1 + B_1 * A_0 plus noise. Rounding leaves one guard bit per party, which an OT or the next gate
// removes.
//
// If the norms of W are public, short_fractions/ sends fewer bits. See its short_triple_reader.h.
//
// The writers (mask_writer.h, bundle_writer.h) have no access to a received value, so no message of this module
// depends on one. The readers (triple_reader.h) write no message.
//
// The exchange is Figure 9 of Abram, Roy and Scholl, "Succinct Homomorphic Secret Sharing" (Eurocrypt 2024), a
// non-interactive inner product in the sense of Couteau and Zarezadeh (Asiacrypt 2022). New and unaudited: masks that a
// sample's top bits define, rounded messages, and the guard bit in place of a superpolynomial modulus.
#pragma once

#include <memory>

#include "base/result.h"
#include "base/yield_point.h"
#include "lattice/layout.h"
#include "lattice/schedule.h"

namespace twinfer::lattice {

struct Cost {
  // Payload bytes, each way.
  size_t mask_message_bytes = 0;
  size_t bundle_message_bytes = 0;
  // Upper bounds, without messages and without about 2 MB for each running task.
  size_t mask_memory_bytes = 0;
  size_t bundle_memory_bytes = 0;  // While its triples are generated.
};

// Everything public about the triples of one program. Immutable.
struct TripleScheme {
  Layout layout;
  Schedule mask_schedule;
  Schedule bundle_schedule;
  Cost cost;
  uint64_t checksum = 0;

  // Aborts the process if the layout, the steps or the transforms' tables have changed since the creation.
  void check_memory() const;
};

// See create_layout(). Also fails once the two schedules exceed `max_schedule_bytes`.
Result<std::shared_ptr<const TripleScheme>> create_triple_scheme(const Parameters& parameters,
                                                                 std::vector<Layer> layers,
                                                                 const std::vector<OpeningShape>& openings,
                                                                 size_t max_schedule_bytes = SIZE_MAX);

// Calls `visit` with each step of a task and that step's part of the task's message.
template <typename Message, typename Visitor>
void visit_steps(const Schedule& schedule, size_t task_index, Message message, const Visitor& visit) {
  const Task& task = schedule.tasks[task_index];
  TWINFER_CHECK(message.size() == task.message_byte_count);
  for (const Step& step : schedule.get_steps(task)) {
    visit(step, message.first(step.message_byte_count));
    message = message.subspan(step.message_byte_count);
    yield_to_urgent_tasks();
  }
}

}  // namespace twinfer::lattice
