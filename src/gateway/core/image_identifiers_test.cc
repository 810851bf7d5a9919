#include "gateway/core/image_identifiers.h"

#include <gtest/gtest.h>

namespace twinfer::gateway {
namespace {

wire::ImageIdentifiers create_patient_identifiers(std::string id, std::string issuer, std::string name,
                                                  std::string birth_date, std::string issuer_uid = "") {
  return get_image_identifiers({.patient_name = std::move(name),
                                .patient_id = std::move(id),
                                .issuer_of_patient_id = std::move(issuer),
                                .patient_birth_date = std::move(birth_date),
                                .patient_issuer_uid = std::move(issuer_uid)});
}

TEST(ImageIdentifiersTest, ComparesPatientsSymmetrically) {
  using enum PatientComparison;
  const auto create = [](auto... values) { return create_patient_identifiers(values...); };
  const std::vector<std::tuple<wire::ImageIdentifiers, wire::ImageIdentifiers, PatientComparison>> cases = {
      {create("1", "", "Ann", "1950"), create("2", "", "Ann", "1950"), kDifferent},
      {create("1", "EAST", "Ann", "1950"), create("1", "WEST", "Ann", "1950"), kDifferent},
      {create("1", "", "Ann", "1950", "1.2"), create("1", "", "Ann", "1950", "1.3"), kDifferent},
      {create("1", "EAST", "Ann", "1950"), create("1", "EAST", "Bob", "1999"), kSame},
      {create("1", "", "Ann", "1950", "1.2"), create("1", "", "Bob", "1999", "1.2"), kSame},
      {create("1", "EAST", "Ann", "1950"), create(" 1", "", "Bob", "1950"), kSame},
      {create("1", "", "Ann", "1950"), create("1", "", "Bob", ""), kSame},
      {create("1", "EAST", "Ann", "1950"), create("1", "", "Bob", "1999"), kUnknown},
      {create("1", "", "Ann", "1950"), create("1", "", "Bob", "1999"), kUnknown},
      {create("", "", "Ann", "1950"), create("", "", "Ann", "1950"), kSame},
      {create("", "", "Ann", "1950"), create("", "", "Ann", "1999"), kDifferent},
      {create("", "", "Ann", "1950"), wire::ImageIdentifiers(), kUnknown}};
  for (const auto& [first, second, expected] : cases) {
    EXPECT_EQ(compare_patients(first, second), expected) << first.DebugString() << second.DebugString();
    EXPECT_EQ(compare_patients(second, first), expected) << first.DebugString() << second.DebugString();
  }
}

TEST(ImageIdentifiersTest, OnlyAnotherNonEmptyValueIsOtherContent) {
  const wire::ImageIdentifiers image =
      get_image_identifiers({.body_part = "CHEST", .series_description = "Thorax p.a.", .content_time = "101500.25"});
  EXPECT_FALSE(has_other_content(image, {}));
  EXPECT_FALSE(has_other_content(image, {.series_description = "THORAX PA", .content_time = "101500"}));
  EXPECT_TRUE(has_other_content(image, {.body_part = "KNEE"}));
  EXPECT_TRUE(has_other_content(image, {.view_position = "LL"}));
  EXPECT_TRUE(has_other_content(image, {.content_time = "101501"}));
  EXPECT_FALSE(has_other_content(wire::ImageIdentifiers(), {.body_part = "KNEE"}));  // From an earlier format.
}

}  // namespace
}  // namespace twinfer::gateway
