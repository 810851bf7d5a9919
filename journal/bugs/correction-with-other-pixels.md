# A correction that also changed the pixels counted as another scan

**Found by.** A review of the code and the journal (by a model).

**Symptom.** After a correction of the patient with another window or a lossy compression, the wrong patient's report was
delivered.

**Cause.** Only equal inputs linked two patients. The UID alone cannot, since some devices reuse one.

**Fix.** A request keeps a sketch of its input: the signs of the mixed second differences of 32 x 32 cells. They are correlated
in all 8 orientations. Above 0.55 the older report is held. From 0.7, a report that is held already is withdrawn. Fewer than 100
common signs also hold it.

**Options.** A NumPy prototype ran on 4,802 chest radiographs at 128 x 128: all 11.5 million pairs, and changed copies of 201
scans. 133 pairs were duplicates, with a pixel correlation above 0.999, and are left out. The table has correlations.

| Signs of | Highest of distinct scans | Lowest after JPEG quality 20 | Lowest after a window of 60 of 256 levels |
|---|---|---|---|
| The Laplacian, 32 x 32 cells | 0.45 to 0.5, in one orientation | 0.74 | 0.34 |
| The mixed difference, 16 x 16 | 0.6 to 0.65, in one orientation | 0.78 | 0.08 |
| The mixed difference, 32 x 32 | 0.40 | 0.71 | 0.44 |
| **The same without saturated cells** | 0.44 | 0.72 | 0.82 |

**Failed attempt.** That sketch missed a synthetic picture of one spot on a smooth background: its signs are rounding noise, and
a copy at JPEG quality 50 reached 0.34. So the sketch also marks the differences above 1% of the range. Their correlation was
1.0 for those copies, and at most 0.55 for distinct radiographs. Above 0.9 it holds a report, and never withdraws one. A digest
of the stored samples was not built: it decides only the window, and hashes every file.

**Rejected.** Trusting a distinct sketch between two orientations. A reviewer (a model) objected that the sketch tolerates no crop,
so another orientation still holds the report.

**Cost.** 384 bytes per DICOM request. An image whose UID is known is compared with each undelivered report of that UID, so a
device with one UID is accepted more slowly during an outage of the PACS. Undelivered reports of earlier releases have no
sketch, so the next image under their UID holds them. A cropped or shifted copy is still another scan.

**Test.** `test_gateway_corrections.py`: `test_correction_with_a_nearly_equal_picture_holds_the_report_until_its_resend`,
`test_smooth_picture_is_recognised_by_its_edges` and
`test_real_scans_under_one_uid_are_held_only_for_a_copy_under_another_patient`.
