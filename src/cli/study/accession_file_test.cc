#include "cli/study/accession_file.h"

#include <gmock/gmock.h>

namespace twinfer::cli {
namespace {

TEST(AccessionFileTest, SavedListEqualsTheCleanOne) {
  for (const char* text :
       {"007\nA 2\n", "\xef\xbb\xbf\"007\"\r\n\r\n\"A 2\"", "Accession Number\r007\rA 2", "007,,\n,,\nA 2,,\n",
        "\"AccessionNumber\";\n007;\n\"A 2\";", "007\t\n A 2\xc2\xa0\n", "=\"007\"\n\"=\"\"A 2\"\"\"", "'007\n'A 2'"}) {
    const Result<std::vector<std::string>> numbers = parse_accession_numbers(text);
    ASSERT_TRUE(numbers.is_ok()) << text;
    EXPECT_THAT(*numbers, ::testing::ElementsAre("007", "A 2")) << text;
  }
  EXPECT_THAT(*parse_accession_numbers("\"A,1\""), ::testing::ElementsAre("A,1"));
}

TEST(AccessionFileTest, OtherListIsRefusedWithItsCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {{std::string("\xff\xfe\x41\0", 4), "UTF-16"},
                                                                  {"A1,Smith\n", "several columns"},
                                                                  {"A1\t2024\n", "several columns"},
                                                                  {"1.23457E+11", "has rounded"},
                                                                  {"Accession\n", "no accession number"}};
  for (const auto& [text, message] : cases) {
    EXPECT_THAT(parse_accession_numbers(text).get_error().message, ::testing::HasSubstr(message));
  }
}

}  // namespace
}  // namespace twinfer::cli
