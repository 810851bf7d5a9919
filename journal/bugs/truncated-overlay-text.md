# The overlay cut labels and patient IDs

**Found by.** An independent tester of the clients (a model).

**How it showed.** Two labels of 45 characters that ended in "left" and "right" had the same pixels.

**Cause.** Each text had at most two lines.

**Fix.** It has eight. A limit stays, since a label may have 512 bytes and a picture lists 20.

**Test.** `TextPanelTest.ShowsTheLastWordOfALongLabel`.
