# A lung window hid a correction of the patient

**Found by.** An independent tester of the clients (a model).

**Symptom.** A correction with new UIDs had no acquisition time, another study time, and a window that clipped 58% of the pixels. Both patients got a report.

**Cause.** A sketch omits saturated cells, which left too few signs for a comparison.

**Fix.** A sketch with under 200 signs is computed again without the file's window, and the one with more signs is used. Doing so for every image was
rejected: one outlying pixel then takes the contrast from a picture that its window shows well.

**Cost.** One more decoding of a mostly saturated image.

**Test.** `test_saturating_window_does_not_hide_a_correction_without_a_time`.
