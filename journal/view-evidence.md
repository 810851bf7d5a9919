# Positive evidence of a view

## Problem

Release 0.2.1 scored an image unless a word of its lists named another view, and an absent view was eligible. Each tester
found another language or another way to list several views, and each fix added a parsing rule. Three wrong answers were
still open: a lateral image described in Swahili, the `AP` image of `CHEST AP AND DECUB`, and View Position `AP` with the Protocol Name
`Chest decubitus`, which was never read beside a coded view.

## Options

| Option | Result |
|---|---|
| More words and rules | Did not converge: a missing word gives a wrong score |
| An allow-list of words for every image | Lost in the design study. It accepted 18 of the tests' 130 frontal cases, and would skip every site that does not write English |
| Trust a coded view unless a decubitus or oblique word stands anywhere, as the study proposed | It would score View Position `AP` with `Chest LAT`, which 0.2.1 skips. Devices do write a default View Position |
| **That, with the lateral words kept as a veto, an allow-list without a coded view, and approvals** | Chosen. The lists can only withhold a score, so they are frozen |

One published count for MIMIC-CXR, as the study quotes it, has 4.2% of images without a view.

## Measured

The 327 attribute sets of the tests of 0.2.1 went through `twinfer reference` of both builds.

| | 0.2.1 | Now |
|---|---|---|
| Scored by default | 134 | 73 |
| Scored now, and not before | | 0 |
| Skipped now, with a printed entry that makes them eligible | | 61 of 61 |

The cases were collected because they are hard to parse, so 61 of 134 says nothing about a hospital's share. The rules that split a description into
several views, the weak statements, the list of ambiguous lateral words and the rules for `profile` are deleted.

## Details that the study did not have

- **An approval names a view**, frontal by default. A bare "eligible" would also send the approved frontal images to a gateway's
  lateral model, or an `AP` image to a model for `PA`.
- **`FRONTAL` proves neither `AP` nor `PA`.** 0.2.1 accepted a view if any of its meanings was listed. That is right for a
  contradiction and wrong for a proof.
- **An approval covers only its three attributes.** The entry with three empty strings would otherwise score an image whose
  Patient Orientation or view code is lateral. The entry is printed only if the check passes with it, so nobody is invited to approve `LL`.
- **Digits, symbols and undecodable bytes are unknown words.** The tokenizer drops them, so `CHEST PA 2 VIEW` and a Cyrillic
  "lateral" in an undeclared character set would have passed the allow-list.
- **The entry stays out of the log**, since a device's free text can name a patient. Only administrators get it from the status page.
- **A study sends such files again** when it is resumed. Otherwise their rows would stay `excluded` after the approval.

## Found by a tester

- The first version replaced each undecodable byte of an entry by U+FFFD. In undeclared GBK, "frontal" and "lateral" then had one entry, so
  approving the former scored the latter. Such a text now keeps its bytes, as escapes.
- Patient Position and the posture codes, which can say "decubitus", were not read.
