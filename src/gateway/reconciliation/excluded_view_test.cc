#include "gateway/reconciliation/excluded_view.h"

#include <gtest/gtest.h>

namespace twinfer::gateway {
namespace {

TEST(ExcludedViewTest, ApprovedTermIsNoCorrection) {
  const imaging::TermSet views = {"AP", "PA"};
  wire::ImageIdentifiers image;  // An earlier release stored no term.
  EXPECT_FALSE(has_excluded_view(image, "SWIMMERS", views));
  EXPECT_TRUE(has_excluded_view(image, "LL", views));
  EXPECT_FALSE(has_excluded_view(image, "LL", {imaging::kAnyTerm}));
  image.set_view_position("SITETERM");
  EXPECT_FALSE(has_excluded_view(image, "SITETERM", views));
  EXPECT_TRUE(has_excluded_view(image, "SWIMMERS", views));
}

}  // namespace
}  // namespace twinfer::gateway
