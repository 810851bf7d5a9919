#include "model/input_share.h"

#include "ring/prg.h"
#include "ring/range.h"

namespace twinfer::model {

RingArray expand_input_share(const Seed& seed, size_t element_count) {
  constexpr size_t kPrgWordMultiple = 16;
  RingArray words(ring::divide_rounding_up(element_count, kPrgWordMultiple) * kPrgWordMultiple);
  ring::Prg(seed).fill_words({}, 0, words);
  return RingArray::copy_from(std::span(words).first(element_count));
}

}  // namespace twinfer::model
