# A model loses every race for a pair's last slot

**Found by** the simulator, with seeds 10393 and 73993.

**Symptom.** With `max_running_scan_count = 1`, a scan was refused 49 times in 30 s during another model's flood.

**Cause.** A report offers the same spare capacity to each version. Other versions paused only for one that had no offer for 1 s. This
one got an offer at once, lost the slot to the flood, and backed off.

**Fix.** A version counts as blocked until the leader starts one of its scans, also across its client's backoff. Four unused offers
end that too, so a client that never sends cannot stop the others.

**Cost.** Other versions' offers can pause for up to three reports without need.

**Test.** `ModelIsServedBesideAFloodWithOneRunningScan` and `UnusedOffersPauseAnotherModelOnlyBriefly`. The allocator's other tests now
report their admissions, and keep their assertions.
