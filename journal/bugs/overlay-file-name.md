# An overlay file had another scan's name

**Found by.** An independent tester who followed other testers' leads (a model).

**How it showed.** For `a/IM`, `b/IM` and `c/IM.2`, `IM.2.overlay.png` showed `b/IM`.

**Cause.** Numbered names were given out before the later scans' own names were known.

**Fix.** A number is skipped if it gives the name of another scan.

**Test.** `test_no_overlay_has_the_name_of_another_scan`.
