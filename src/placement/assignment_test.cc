#include "placement/assignment.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "placement/pair_directory.h"

namespace twinfer::placement {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

std::vector<Model> create_models(size_t count, size_t byte_count = 100) {
  std::vector<Model> models;
  models.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    models.push_back({fmt::format("model{}", index), byte_count});
  }
  return models;
}

std::vector<Pair> create_pairs(size_t count, size_t capacity_bytes, size_t domain_count = 0) {
  std::vector<Pair> pairs;
  pairs.reserve(count);
  for (PairId id = 0; id < count; ++id) {
    pairs.push_back({id, domain_count == 0 ? "" : fmt::format("zone{}", id % domain_count), capacity_bytes});
  }
  return pairs;
}

size_t count_models(const Assignment& assignment, PairId pair_id) {
  return std::ranges::count_if(assignment.pair_ids, [=](const auto& entry) { return entry.second.contains(pair_id); });
}

// Of `after`: the replicas that `before` lacks.
size_t count_new_replicas(const Assignment& before, const Assignment& after) {
  size_t count = 0;
  for (const auto& [name, pair_ids] : after.pair_ids) {
    const auto entry = before.pair_ids.find(name);
    for (const PairId pair_id : pair_ids) {
      count += entry == before.pair_ids.end() || !entry->second.contains(pair_id) ? 1 : 0;
    }
  }
  return count;
}

TEST(AssignmentTest, AffinityHasItsKnownValue) { EXPECT_EQ(compute_affinity("chest", 7), 18173166065252137258U); }

TEST(AssignmentTest, ModelsThatFitTogetherAreOnAllPairs) {
  const Assignment assignment = assign_models(create_models(3), create_pairs(5, 300));
  for (const auto& [name, pair_ids] : assignment.pair_ids) {
    EXPECT_EQ(pair_ids.size(), 5) << name;
  }
  EXPECT_THAT(assignment.unfitting_names, IsEmpty());
}

TEST(AssignmentTest, TheOnlyModelIsOnAllPairsWhateverTheirCapacity) {
  const Assignment assignment = assign_models(create_models(1), create_pairs(3, 0));
  EXPECT_THAT(assignment.pair_ids.at("model0"), ElementsAre(0, 1, 2));
  EXPECT_THAT(assignment.unfitting_names, IsEmpty());
}

TEST(AssignmentTest, ReplicasFillEachPairAndDifferByAtMostOne) {
  for (const size_t pair_count : {8, 12, 64, 256}) {
    const Assignment assignment = assign_models(create_models(20), create_pairs(pair_count, 650));
    for (PairId id = 0; id < pair_count; ++id) {
      EXPECT_EQ(count_models(assignment, id), 6);
    }
    for (const auto& [name, pair_ids] : assignment.pair_ids) {
      EXPECT_NEAR(pair_ids.size(), 6.0 * pair_count / 20, 1) << name;
    }
    EXPECT_THAT(assignment.unfitting_names, IsEmpty());
  }
}

TEST(AssignmentTest, EachModelHasTwoPairsInAFleetWithoutSpareCapacity) {
  for (size_t pair_count = 4; pair_count <= 64; pair_count += 2) {
    const Assignment assignment = assign_models(create_models(5 * pair_count / 2), create_pairs(pair_count, 500));
    EXPECT_THAT(assignment.unfitting_names, IsEmpty()) << pair_count;
  }
}

TEST(AssignmentTest, EachModelSpansTwoFailureDomains) {
  const Assignment assignment = assign_models(create_models(20), create_pairs(9, 500, 3));
  for (const auto& [name, pair_ids] : assignment.pair_ids) {
    std::set<PairId> domains;
    for (const PairId id : pair_ids) {
      domains.insert(id % 3);
    }
    EXPECT_GE(domains.size(), 2) << name;
  }
}

TEST(AssignmentTest, ALargeModelGetsThePairsThatHoldIt) {
  std::vector<Model> models = create_models(4);
  models.push_back({"transformer", 1000});
  std::vector<Pair> pairs = create_pairs(6, 200);
  pairs[2].capacity_bytes = pairs[5].capacity_bytes = 1100;
  const Assignment assignment = assign_models(models, pairs);
  EXPECT_THAT(assignment.pair_ids.at("transformer"), ElementsAre(2, 5));
  EXPECT_THAT(assignment.unfitting_names, IsEmpty());
}

TEST(AssignmentTest, NamesTheModelsThatDoNotFit) {
  EXPECT_THAT(assign_models(create_models(4), create_pairs(2, 300)).unfitting_names, ElementsAre("model2", "model3"));
  const Assignment overcommitted = assign_models(create_models(5), create_pairs(2, 200));
  EXPECT_EQ(overcommitted.unfitting_names.size(), 5);
  for (const auto& [name, pair_ids] : overcommitted.pair_ids) {
    EXPECT_EQ(pair_ids.size(), 1) << name;
  }
  EXPECT_THAT(assign_models(create_models(2), create_pairs(1, 150)).unfitting_names, ElementsAre("model0", "model1"));
}

TEST(AssignmentTest, TheOrderOfTheInputsHasNoEffect) {
  std::vector<Model> models = create_models(20);
  std::vector<Pair> pairs = create_pairs(9, 500, 3);
  const Assignment expected = assign_models(models, pairs);
  std::ranges::reverse(models);
  std::ranges::reverse(pairs);
  EXPECT_EQ(assign_models(models, pairs).pair_ids, expected.pair_ids);
}

TEST(AssignmentTest, AChangeMovesFewReplicas) {
  for (const size_t pair_count : {8, 64}) {
    const Assignment before = assign_models(create_models(20), create_pairs(pair_count, 600));
    const size_t removal_count =
        count_new_replicas(before, assign_models(create_models(20), create_pairs(pair_count - 1, 600)));
    const size_t addition_count =
        count_new_replicas(before, assign_models(create_models(21), create_pairs(pair_count, 600)));
    fmt::print("of {} replicas, the loss of a pair moves {}, and a new model {}\n", 6 * pair_count, removal_count,
               addition_count);
    EXPECT_LE(std::max(removal_count, addition_count), 6 * pair_count / 4);
  }
}

TEST(PairDirectoryTest, APairFailsOnlyWhileTheOwnPairIsReady) {
  const TimePoint start{1000s};
  PairDirectory directory;
  directory.set_own_readiness(true, start);
  directory.merge_entry(1, {start + 10s, 5});
  directory.merge_entry(1, {start, 7});
  EXPECT_EQ(directory.get_entries().at(1).memory_bytes, 5);
  EXPECT_FALSE(directory.has_failed(1, start + 95s));
  EXPECT_TRUE(directory.has_failed(2, start + 95s));
  EXPECT_TRUE(directory.has_failed(1, start + 105s));
  directory.merge_entry(3, {start + 104s, 5});
  directory.set_own_readiness(false, start + 105s);
  EXPECT_FALSE(directory.has_failed(3, start + 299s));
  directory.set_own_readiness(true, start + 300s);
  EXPECT_FALSE(directory.has_failed(3, start + 385s));
  EXPECT_TRUE(directory.has_failed(3, start + 395s));
}

TEST(PairDirectoryTest, AnInterruptionOfTheOwnPairRevivesNoFailedPair) {
  const TimePoint start{1000s};
  PairDirectory directory;
  directory.set_own_readiness(true, start);
  directory.merge_entry(1, {start + 10s, 5});
  directory.set_own_readiness(false, start + 105s);
  directory.set_own_readiness(true, start + 107s);
  directory.set_own_readiness(false, start + 109s);
  directory.set_own_readiness(true, start + 111s);
  EXPECT_TRUE(directory.has_failed(1, start + 112s));
  directory.merge_entry(1, {start + 112s, 5});
  EXPECT_FALSE(directory.has_failed(1, start + 113s));
}

}  // namespace
}  // namespace twinfer::placement
