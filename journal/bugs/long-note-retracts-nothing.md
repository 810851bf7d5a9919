# A rejection note with a long list retracted nothing

**Found by.** A review of the documented limits (a model).

**Symptom.** A note with about 17 or more UIDs left a delivered result in place. Only a note in the PACS gave an alert.

**Cause.** The decoder replaced any list of over 1,024 characters with a wildcard, which cannot say which result is wrong.

**Fix.** The decoder returns the whole list, which marks the stored requests and decides for a note in the PACS. Only the tombstone, which never expires, still has the wildcard.

**Cost.** A list beyond the decoder's response limit makes the note unreadable, which its sender sees.

**Test.** `test_result_is_retracted_after_a_note_with_a_long_list`. `test_note_with_a_long_list_retracts_only_the_listed_image` replaces a test that expected only the alert.
