# A compressed file with an undeclared second frame was scored

**Found by.** An independent tester of the clients (a model), as a lead.

**Symptom.** A file with two frames and no Number of Frames got its first frame's score.

**Cause.** All fragments were joined, and the codecs ignore what follows a frame.

**Fix.** A file is refused if a later fragment starts with the same 8 bytes as the first, which are its codec's header.

**Cost.** None known.

**Test.** `test_undeclared_second_frame_is_refused`.
