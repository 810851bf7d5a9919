# Three limits of the gateway that stay

A model reviewed each for a fix. None loses data or gives a wrong answer, and each has an expected failure.

**The drawing time of an overlay's text [depends on the result](bugs/drawing-time.md).** `overlays = false` removes the effect.

**Over 14 unanswered reports delay the others.** An association carries one C-STORE at a time, and nothing shows beforehand which
report the PACS will not answer. So 14 of them occupy the live share of 16 associations until the first timeout. A shorter timeout under
demand would abort every report of a PACS that is merely slow, and more associations would exceed the limit that its administrator has set.
It needs asynchronous operations, which DCMTK does not negotiate. Urgent reports have their own share.

With `max_association_count = 1`, a release that the PACS answers late likewise occupies the only association, for at most 30 s. An abort
[may fail the transfer](bugs/slow-release.md), and an association that is never released would keep other senders from such a PACS.

**Association requests are parsed in the gateway.** A process per association needs the TLS keys and a protocol to the intake, which is a new
component.
