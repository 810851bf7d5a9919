#include "cli/build_comparison.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace twinfer::cli {
namespace {

using Counts = std::map<std::string, size_t>;

// Whether no other digest is as common as `digest`, which is in `counts`.
bool is_most_common(const Counts& counts, const std::string& digest, bool wins_ties) {
  const size_t own_count = counts.at(digest) + (wins_ties ? 1 : 0);
  return std::ranges::none_of(counts,
                              [&](const auto& entry) { return entry.first != digest && entry.second >= own_count; });
}

}  // namespace

std::vector<BuildDifference> compare_builds(const std::vector<const wire::NodeStatus*>& nodes,
                                            const std::function<std::string()>& get_own_answer) {
  Counts answer_counts;
  std::map<std::pair<std::string, std::string>, Counts> plan_counts;  // By known answer and model version.
  for (const wire::NodeStatus* node : nodes) {
    if (node != nullptr) {
      ++answer_counts[node->evaluation().known_answer()];
      for (const auto& [version, digest] : node->plan_digests()) {
        ++plan_counts[{node->evaluation().known_answer(), version}][digest];
      }
    }
  }
  const std::string own_answer = answer_counts.size() > 1 ? get_own_answer() : "";
  const auto is_reference = [&](const wire::NodeStatus* node) {
    return node != nullptr && is_most_common(answer_counts, node->evaluation().known_answer(),
                                             node->evaluation().known_answer() == own_answer);
  };
  const auto reference = std::ranges::find_if(nodes, is_reference);

  std::vector<BuildDifference> differences(nodes.size());
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index] == nullptr) {
      continue;
    }
    const wire::Evaluation& evaluation = nodes[index]->evaluation();
    if (reference != nodes.end() && evaluation.version() != (*reference)->evaluation().version()) {
      differences[index] = {fmt::format("has evaluation version {}, and other nodes have {}", evaluation.version(),
                                        (*reference)->evaluation().version()),
                            true};
    } else if (!is_reference(nodes[index])) {
      differences[index].description = "its build computes another function than those of the other nodes";
    } else {
      for (const auto& [version, digest] : nodes[index]->plan_digests()) {
        if (!is_most_common(plan_counts.at({evaluation.known_answer(), version}), digest, false)) {
          differences[index].description =
              fmt::format("its build derives another plan for model version {}, or its [link] differs", version);
        }
      }
    }
  }
  return differences;
}

}  // namespace twinfer::cli
