# A title row hid the header of the expected scores

**Found by.** An independent tester of the compiler and the decoders (a model).

**How it showed.** With a long title or a row of units, exchanged `--labels` compiled with "Matches --expected-scores". Also,
an image whose name is a number was not found.

**Cause.** The header was the last of the longest rows before the data, so the columns were matched by position. A number was
never an image's name, since it may be a row index.

**Fix.** The header is the row with the most labels. Numbers are names if no other cell is one.

**Test.** `test_header_beside_other_rows_reveals_exchanged_labels` and `test_image_name_may_be_a_number`.
