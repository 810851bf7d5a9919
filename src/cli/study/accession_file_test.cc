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

TEST(AccessionFileTest, FindsTheHeaderBelowTitlesAndLosesNoNumber) {
  for (const char* text : {"sep=,\nAccession\n007\nA2", "Chest radiographs of the year 2024\n\nAcc #\n007\nAcc #\nA2",
                           "007\nA2\nAccession", ",accession\n0,007\n1,A2",
                           "Accessions for the study\nExported by;Jo\nName;ACC_NO\nDoe;007\nRoe;A2",
                           "Name|Accession\nDoe|007\nName|Accession\nRoe|A2", "Doe,007\nName,Accession\nRoe,A2"}) {
    const auto numbers = parse_accession_numbers(text);
    ASSERT_TRUE(numbers.is_ok()) << text << numbers.get_error().message;
    EXPECT_EQ(*numbers, (std::vector<std::string>{"007", "A2"})) << text;
  }
  EXPECT_THAT(*parse_accession_numbers("ACCESSION1\nACC2"), ::testing::ElementsAre("ACCESSION1", "ACC2"));
}

TEST(AccessionFileTest, ReadsTheNamedColumnOfATable) {
  for (const char* text : {"Name,Accession Number,Date\r\n\"Doe, Jo\",007,1\r\n,,\r\nRoe,A2,2\r\n",
                           "\tName\taccession_no\n0\tDoe, Jo\t'007\n1\tRoe\tA2"}) {
    const auto numbers = parse_accession_numbers(text);
    ASSERT_TRUE(numbers.is_ok()) << numbers.get_error().message;
    EXPECT_EQ(*numbers, (std::vector<std::string>{"007", "A2"}));
  }
  for (const char* text :
       {"Name,Accession\nDoe,\nRoe,A2", "Name,Accession\nDoe, Jo,A1", "Accession,Prior accession\nA1,A2"}) {
    EXPECT_FALSE(parse_accession_numbers(text).is_ok()) << text;
  }
}

}  // namespace
}  // namespace twinfer::cli
