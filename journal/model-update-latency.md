# Model updates beside live scans

## Problem

On 16 pairs of separate machines at 7 scans/s, `publish --activate` made 18 scans late, by up to 2.2 s. Clients switched to a version for which no pair
had a weight mask or a bundle. The publication itself raised the penalty above 0.3 s on 64 to 81% of the pairs.

## Options

| Option | Verdict |
|---|---|
| Clients keep the old version until pairs report the new one | A signed rollback would then not be in force |
| Every stored version stays loaded | Without dealers, a weight mask of ResNet-18 reserves about 0.55 GB |
| **The vendor's command has the pairs prepare the version, then signs** | Chosen. A rollback to a version that still has bundles waits 0.1 s |

Uploads and copies take an eighth of the link while scans run, and each chunk's writeback starts at once, so that no sync of the ledger waits behind a whole
share. **Neither gain is measured**: a local cluster's uploads do not share the pair's link. Checking a share already had a thread of its own.

## Wrong guesses

- **Waiting for the bundles always ends.** In 3 of 500 random scenarios, memory or an overload kept a pair from its target, and the activation took the
  whole 30 s. Such a pair now answers once no more memory can be freed, or once it has one bundle.
- **The default memory holds two versions.** Without dealers, a full pool of 1.7 GB and the new mask left no room for a bundle, so the pair gave up at once.
  The active version now yields half of its pool, and standby versions are unloaded.
- **Prefill may leave memory for one scan.** A prefilled ResNet-34 took the reservations to 2.7 of 2.8 GB. Prefill and surplus bundles now leave a study's memory.

## Real processes

One pair with 2 cores per server, a shaped link, and studies of two scans; one run each. Other work used the same cores, at a load average of 30 to 98, so
these are upper bounds. Every result was exact. Times are of each study's second scan, in seconds.

| Period | With dealers, 2 scans/s | Without, 0.34 scans/s |
|---|---|---|
| Before | At most 1.69 | 2.31 |
| ResNet-34 is published | 1.71 | 2.67 |
| A fine-tuned version is published and activated | 2.09 | 2.74 |
| The only follower is killed and restarted: arrivals that were late or refused | For 6 s, none refused | For 18 s, 4 refused |
| Rollback to a version that the new session has not loaded | 1.75 | 2.24 |

The run without dealers generated a bundle in 2 s or more, a third of the usual rate, so it says little about the refill. In the production classes'
simulation, no scan takes over 1.59 s around an activation (`PublicationAndActivationMakeNoScanLate`). No test covers the order in which memory is reclaimed.

## The pool's policy

`plan_orders()` is now a pure function with its own tests, and `WeightMaskRegistry` has the masks. Three fractions became one, and an inactive version no
longer gets an equal part of an idle pair's pool. `parameters.h` has 15 parameters for scans and 5 for the supply. The dealers' windows and the timeouts for loading
and unloading versions remain in the session's code.
