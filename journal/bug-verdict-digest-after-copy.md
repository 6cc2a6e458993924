# A member that had caught up by copying reported wrong verdicts

Simulator seed 100326 failed with two differing verdict digests, although the three members that executed the range agreed byte for byte. In production it would have been a false alarm.

## Cause

The other two members had copied the range's effects from a peer, and had executed nothing since. Their running checksums ended before the range did, and a missing end counted as a difference.

## Fix

A member compares a digest only if its checksums reach its current CSN. One that has assigned fewer CSNs than the leader still differs.

## Test

`VerdictChecksumsTest`.
