# Three limits of the gateway that stay

A model reviewed each for a fix. None loses data or gives a wrong answer, and each has an expected failure.

**The drawing time depends on the findings.** Each positive finding adds a tint and changes the text. Blending empty layers would
equalise only the tints: glyphs, the picture's compression and the PACS's reception still differ. Hiding that needs a fixed schedule
for overlays, on cores that scans do not use. That is a new scheduler. `overlays = false` removes the effect.

**Over 14 unanswered reports delay the others.** An association carries one C-STORE at a time, and nothing shows beforehand which
report the PACS will not answer. So 14 of them occupy the live share of 16 associations until the first timeout. A shorter timeout under
demand would abort every report of a PACS that is merely slow, and more associations would exceed the limit that its administrator has set.
It needs asynchronous operations, which DCMTK does not negotiate. Urgent reports have their own share.

**A decoder serves many files, and association requests are parsed in the gateway.** Wiping a decoder's buffers would not help
against an exploited one, which simply keeps the next files. Only a process per file does, and at the gateway's rates that needs a fork
server. A process per association needs the TLS keys and a protocol to the intake. Both are new components.
