# A resent erased study of over 33 excluded images stored its Patient ID again

**Found by.** A tester (a model) that sent 34 knee images, erased the patient, and sent the first image again.

**Cause.** An exclusion lists its last 33 SOP instance UIDs, and the erasure refused only those.

**Fix.** If the list may be incomplete, the erasure also refuses the patient's whole study, until a lift. Listing every UID was rejected: each
image of a misrouted CT study would rewrite a list of thousands, and each would cost a permanent tombstone. Refusing the study after every
erasure was rejected too, since a new image in an erased study is otherwise a new request.

**Test.** `test_all_images_of_a_large_excluded_study_stay_erased`.
