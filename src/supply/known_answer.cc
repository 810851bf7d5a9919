#include "supply/known_answer.h"

#include <map>
#include <mutex>

#include "lattice/known_answer.h"
#include "ot/known_answer.h"
#include "pipeline/known_answer.h"
#include "pipeline/tile_graph.h"
#include "supply/two_party_source/guard_bit_job.h"

namespace twinfer::supply {

model::Digest compute_known_answer(protocol::Mode mode, const GenerationParameters& parameters) {
  protocol::Transcript transcript;
  const std::shared_ptr<const protocol::Plan> plan = pipeline::run_known_answer_scan(mode, transcript);
  if (mode == protocol::Mode::kPair) {
    const ot::Digest ot_answer = ot::compute_known_answer(*parameters.ot);
    transcript.add_bytes(ot::get_bytes(ot_answer));
    for (const ot::Parameters& published : ot::list_published_parameters()) {
      transcript.add_bytes(ot::get_bytes(ot::compute_parameter_id(published)));
    }
    transcript.add_bytes(lattice::compute_known_answer(*parameters.lattice));
    const auto generation = *create_generation_plan(*plan, parameters, {}, 1);
    for (const pipeline::JobDescription& job :
         {describe_ot_bootstrap_job(*parameters.ot), generation->pads->description,
          generation->triples->get_digest_description(), generation->triples->get_triple_description(),
          describe_guard_bit_job(*generation->layout)}) {
      pipeline::add_frames(pipeline::create_job_graph(job, {}, protocol::kRole0), transcript);
    }
  }
  return transcript.get_digest();
}

model::Digest get_known_answer(protocol::Mode mode, const GenerationParameters& parameters) {
  static std::mutex mutex;
  static std::map<std::tuple<protocol::Mode, const ot::Parameters*, const lattice::Parameters*>, model::Digest> answers;
  const std::lock_guard lock(mutex);
  const auto [entry, is_new] = answers.try_emplace({mode, parameters.ot, parameters.lattice});
  if (is_new) {
    entry->second = compute_known_answer(mode, parameters);
  }
  return entry->second;
}

}  // namespace twinfer::supply
