# An overlay's text: no identifier, and the same work for every result

## Problem

- After a patient's correction in Orthanc, the stored overlay followed its study, but its pixels still showed the former
  Patient ID. The design study measured that on 0.2.1.
- Pango's time depends on the text, its weight and its line breaks, so the drawing time depended on the findings
  ([the bug](bugs/drawing-time.md)). On busy cores it shifts later scans, which servers see.

## Options

| Option | Result |
|---|---|
| Retract and redraw an overlay when its patient changes | Needs the pixels after the delivery, and DICOM cannot delete. Not built |
| **Draw no identifier into a Secondary Capture** | Chosen. A viewer shows them from the attributes. A PNG file keeps them: it has no attributes, and is drawn from the file that its user has just supplied |
| Pad the drawing to a fixed time | A sleeping thread frees its core, so the neighbours still see the difference. Not built |
| Lay out every label in both weights for each overlay | Constant, but proportional to the label count for every picture. Not built |
| **Render each row that a result can select once per version, and copy cells of fixed size** | Chosen |

Rows that can replace each other get cells of one height: a label's two weights, all headings, and the notes for a result
with and without scores. With over 20 labels the choice of rows is secret too, so all labels share one height. Values are
copied from a fixed number of monospaced character cells. The cells of one label take at least 8 kB, so a model with over 1,024 lists none.

## Measured

Instructions by `valgrind --tool=callgrind` for drawing and encoding one picture of 1,024 x 1,024 pixels, with 14 labels of one to
four lines and 17 maps, after the version's first picture:

| Result | Instructions |
|---|---|
| All negative | 380,486,630 |
| All positive | 380,460,580 |
| One positive | 380,458,482 |
| Out of range | 380,441,010 |

The spread is 0.012%. What remains is sorting the labels and formatting the numbers.

The former test compared two wall times within 2%, which a busy machine fails at random. `DrawingWorkTest` instead compares what
determines the time: the texts that Pango lays out, the sizes of the copied cells, and the numbers of values and layers.

## Found on the way

Burned In Annotation was first set to `NO`. A tester showed that the scan itself can carry a name, so it stays `YES`.

A map without a label got its row only while one of the five colours was free, so the number of rows, and with it the
picture's height, depended on the number of positive findings. The row now always exists, and says `not drawn`.

The note that explains the tints was then shown only beside a visible tint, to look tidier. That made the text depend on the findings
again, and `test_overlay_size_and_notes_do_not_depend_on_the_findings` failed. The note is now unconditional, and begins with "Any tint".
