# An idle executor kept a second cache on the heap

- **Found by** the full-size storm on five machines ([storm-runs.md](storm-runs.md#a-member-ran-out-of-heap)).
- **Symptom.** A follower with a heap of 5 GiB and a cache of 2 GiB stopped with `OutOfMemoryError`. Another held 1.8 GB more than its peers, in large byte arrays. That is the size of the cache's segments.
- **Cause.** A pooled `WriteExecutor` kept its last reader. For `ValueSupplier` that is a `ColdKeySearch`, which kept its `AppliedState`, and so the `CacheWindow` with every segment of that moment.
  The pool is a stack, so its lower executors run only in bursts, and none runs once a demoted member has lost its live sites. When the cache had turned over, each such executor held a whole former cache.
- **Wrong guess.** Small slices that keep whole hint or command buffers. The cache copies its entries, so it has none.
- **Fix.** `AppliedState` names the cache, and no window. Only a running read or flush has a window, so an outdated state, such as one in an epoch that awaits a slow feed loop, keeps no segment.
  An executor also releases its reader after each write. Otherwise it would keep the former cache after the installation of a checkpoint.
- **Test.** `CacheRetentionTest`.
