# A message after a pause was confirmed without its effect

**Found by.** An independent tester who checked a record of requests (a model).

**Symptom.** Within 5 s after a pause, an equal resend got `0000` and left its report held. An ineligible image got `B006`, and no search found it.

**Cause.** Both counted as older than a stored change. The gateway omitted their effects, but not their confirmation.

**Fix.** Both get `A700` or 503. A delayed resend that would end no hold and no correction is confirmed, and dates its request like any other.

**Rejected.** Refusing every delayed duplicate, which is common after a failover and undoes nothing.

**Cost.** The sender repeats such a message.

**Test.** `DelayedResendIsRefusedIfItWouldReleaseAHold`, `DelayedImageIsSkippedOnlyWithAnExclusion`.
`StaleSubmissionNeitherWithdrawsNorReleasesNorRenewsAReport` demanded the confirmation, and now demands the refusal.
