# The change feed ignored its limit

- **Found by** a pilot user (a model).
- **Symptom.** `limit=1000` returned 6,000 changes of six commits, and one page for `limit=1` had 24,469.
- **Cause.** A commit node turned the limit into compressed bytes, and a site checked it only after each frame, which can hold many commits. A page that was derived from the records had no limit at all.
- **Fix.** `ChangePageBuilder` ends a page before the epoch or generation that would exceed the limit. A page from the records is refused as `expired` above the limit.
- **Tests.** `ChangeFeedTest`. The simulator's `ChangeFeedConsumer` compares each page's end with the committed state.

**Why not cut at any version.** An epoch or a generation keeps only a key's last version. A page that ended inside it would lack the earlier value of such a key, and so show a state that never existed.

**Finding the boundaries in a frame.** A frame does not mark them. A new field would not cover frames that are already logged. But each run is in key order, and every release has started another chunk only after 256 KiB.
So a shorter chunk, or a key that does not ascend, ends a run. The rule can only join two runs, and never splits one. It joins them if the first ends exactly with a full chunk and the second has only higher keys.

**Trap.** A page ends at the highest version of its last run. The lowest version of the next run, less one, looks equivalent, but that run may have overwritten an earlier change.
