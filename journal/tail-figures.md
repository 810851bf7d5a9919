# The tail: where the time goes

## Questions for separate machines

One machine holds three pairs of 4 cores, and has neither tunnels nor stolen time. So these need more machines:

1. At 1.67 scans/s per pair, which is 20 scans/s on 12 pairs: why do the pools fall while the median machine is idle for a fifth of the time? Four pairs suffice.
2. Do 12 pairs, and then 10, hold 20 scans/s at 3 s for 300 s with level pools?
3. Do 8 pairs serve 20 models at 3 s, and at what CPU time? They need 64 cores and 100 GiB.
4. Do the brief's 64 pairs hold 3 s, also through the loss of a third, and through a cut of 60 s?

## Twelve pairs
