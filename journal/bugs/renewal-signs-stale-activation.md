# A renewal signed an old disk's activation of a retired version

**Found by** the register's simulation, in seed 90, after another change had moved its schedules.

**Symptom.** A version's activation was revoked, and the version was then retired. The only pair's servers were restored one after the other, and one had an earlier, valid activation of that version.
`renew-records` signed it again and exited with 0, although the model was out of service.

**Cause.** A renewal looked for the retirement of an activated version only if it knew of a revoked activation. Both disks had lost that one.

**Fix.** It renews no activation whose version has an unforced retirement in force, names it, and fails.

**Cost.** None.

**Test.** `ARenewalSignsNoOldDisksActivationOfARetiredVersion`, and that seed.
