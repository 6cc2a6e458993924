# A merge took a pause of 150 ms for the end of a peer's stream

- **Found by** `TailMergeTest.nodesThatNeverSplitReadEachOthersWritesDuringTheMerge`, after unrelated changes had shifted its timing.
- **Symptom.** A node forwarded 15 reads during a merge, where it should forward none. Every answer was right.
- **Cause.** `MergePolicy` counted the tick in which a block arrived as 150 ms without one, so its timeout of 300 ms could end after 151 ms. One node inserted the first blocks in mid-stream.
  Its view then had writes that its peer's lacked, so the peer could not append that node's new writes until the merge ended.
- **Fix.** Only ticks without a block count.
- **Test.** That test, and `MergePolicyTest`.
