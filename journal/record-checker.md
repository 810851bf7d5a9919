# The record checker

An independent tester (a model) wrote the driver and the checker of `tests/harness/record`. [Another entry](record-promises.md) has the promises.
