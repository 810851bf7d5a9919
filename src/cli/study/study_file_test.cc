#include "cli/study/study_file.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "base/ids.h"

namespace twinfer::cli {
namespace {

class StudyFileTest : public ::testing::Test {
 protected:
  ~StudyFileTest() override { std::filesystem::remove(path_); }

  // Appends the rows that the file lacks.
  Status complete_file() const {
    TWINFER_ASSIGN_OR_RETURN(StudyFile file, StudyFile::open_file(path_));
    TWINFER_RETURN_IF_ERROR(file.start_appending({"name", "score"}));
    for (size_t index = file.get_rows().size(); index < rows_.size(); ++index) {
      TWINFER_RETURN_IF_ERROR(file.append_row(rows_[index]));
    }
    return {};
  }

  const std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / (RequestId::generate(get_system_random()).to_hex() + ".csv");
  const std::vector<StudyRow> rows_ = {{{"name", R"("a", ""é"")"}, {"score", "0.5"}}, {{"name", ""}, {"score", "\""}}};
};

TEST_F(StudyFileTest, ResumesFromEveryPrefixWithOrWithoutTrailingZeros) {
  ASSERT_TRUE(complete_file().is_ok());
  const std::string contents = *read_file(path_, 1024);
  for (size_t length = 0; length <= contents.size(); ++length) {
    for (const size_t zero_count : {0, 3}) {
      ASSERT_TRUE(write_file_durably(path_, contents.substr(0, length) + std::string(zero_count, '\0')).is_ok());
      const Status status = complete_file();
      ASSERT_TRUE(status.is_ok()) << length << ": " << status.get_error().message;
      ASSERT_EQ(StudyFile::open_file(path_)->get_rows(), rows_) << length;
    }
  }
}

TEST_F(StudyFileTest, OtherFileIsRefusedAndUnchanged) {
  for (const std::string contents : {"notes", "a,b\n1,2", "name,other,row_checksum\r\ncut"}) {
    ASSERT_TRUE(write_file_durably(path_, contents).is_ok());
    EXPECT_THAT(complete_file().get_error().message, ::testing::HasSubstr("header"));
    EXPECT_EQ(*read_file(path_, 1024), contents);
  }
}

TEST_F(StudyFileTest, EditedLastLineWithoutLineEndIsKept) {
  ASSERT_TRUE(complete_file().is_ok());
  const std::string original = *read_file(path_, 1024);
  for (const char* note : {",reader disagrees", " checked"}) {
    const std::string contents = original.substr(0, original.size() - 2) + note;
    ASSERT_TRUE(write_file_durably(path_, contents).is_ok());
    EXPECT_FALSE(complete_file().is_ok());
    EXPECT_EQ(*read_file(path_, 1024), contents);
  }
}

TEST_F(StudyFileTest, SecondWriterIsRefused) {
  const Result<StudyFile> first = StudyFile::open_file(path_);
  EXPECT_THAT(complete_file().get_error().message, ::testing::HasSubstr("another study is writing"));
}

TEST_F(StudyFileTest, ReplacedFileStaysLockedAndTakesFurtherRows) {
  ASSERT_TRUE(complete_file().is_ok());
  {
    Result<StudyFile> file = StudyFile::open_file(path_);
    ASSERT_TRUE(file->start_appending({"name", "score"}).is_ok());
    ASSERT_TRUE(file->replace_rows({rows_[1]}).is_ok());
    EXPECT_THAT(complete_file().get_error().message, ::testing::HasSubstr("another study is writing"));
    ASSERT_TRUE(file->append_row(rows_[0]).is_ok());
  }
  EXPECT_THAT(StudyFile::open_file(path_)->get_rows(), ::testing::ElementsAre(rows_[1], rows_[0]));
}

TEST(TextCellTest, StartsNoFormulaAndIsOneLineOfUtf8) {
  EXPECT_EQ(format_text_cell("O'Neil-Müller=1"), "O'Neil-Müller=1");
  EXPECT_EQ(format_text_cell(" =1+1"), " '=1+1");
  EXPECT_EQ(format_text_cell("'a;\"@b; -c;+d"), "''a;\"'@b; '-c;'+d");
  EXPECT_EQ(format_text_cell("\t=1\r\n\xff\xc2\x85"), R"(\x09=1\x0d\x0a\xff\xc2\x85)");
}

}  // namespace
}  // namespace twinfer::cli
