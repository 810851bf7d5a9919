# A label file gave wrong AUCs, with exit code 0

**Found by.** An independent tester with inputs from public bug reports (a model), with the cases `truth_header_with_spaces`, `truth_with_row_per_box`
and `truth_path_of_missing_image`. Reading the code for their causes gave the other forms.

**Symptom.** `model compare --truth` printed an AUC of 0.333 or 0.667 for 0.778. A header in another spelling was read by position, an image counted once
for each of its boxes, and a missing image's label went to a file of that name in another directory. A second header in another order, an unterminated
quote, and a missing image without values were skipped silently.

**Cause.** The reader was written for `--expected-scores`, where each row's scores verify its image and columns. Nothing verifies a truth.

**Fix.**
- A header's names are compared without case and word separators. Other names are refused, also in `--expected-scores`, where they hid exchanged
  `--labels`. Only unnamed columns, and the scores of a model with one label or placeholder labels, are read by position.
- A truth's name must end the file's path, or end with its relative path. A moved or converted data set is accepted only if every name differs alike.
- Equal rows of an image count once. Conflicting rows, empty or uncertain values, a row longer than the header, and two image columns are refused.
- The output lists the files without a row, and each label's numbers of positive and negative scans.

**Rejected.** Dropping uncertain values, or merging an image's rows by "any": data sets differ in both conventions, and each changes the AUC. Failing for
files without a row: a split's label file beside the whole data set is the documented use. Decoding UTF-16 needs a detection, so it stays refused by name.

**Cost.** A header such as `p_normal,p_viral` must be renamed. Rows such as `/export/images/NAME.png` for scans in a subdirectory `frontal/` are refused, although 0.3.0 read them:
they cannot be told from the labels of a missing directory with the same file names. An independent tester (a model) found that the error did not name this cause (`moved_truth_file_is_refused.py`). It now does, with the remedy.

**Tests.** `tests/test_truth_files.py`, and `test_bad_file_names_its_cause`.
