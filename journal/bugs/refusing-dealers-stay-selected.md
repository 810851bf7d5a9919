# Dealers that refused a version were never replaced

**Found by** a developer (a model), who reproduced an earlier lead on real processes.

**Symptom.** The four dealers that a pair preferred had too little memory for a model. Every scan was refused, although two more dealers had enough.

**Cause.** A pair replaced only the dealers that it could not reach.

**Fix.** After a refusal, the leader orders that version from the next dealers too. It skips those that have reported too low a memory limit.

**Rejected.** Replacing the dealer for all versions. A model that fits no dealer would then spread every pair's weight masks over all dealers' caches.

**Cost.** A version that every dealer refuses leaves each server with a connection to each dealer. A version that is not loaded counts as unservable until its first order.

**Tests.** `RefusingDealersTest`.
