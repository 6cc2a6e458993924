# A conflict was binding on a view that lacked the session's own writes

- **Found by** simulator seed 2153, as a verdict that the model contradicts. Release 0.6.0 has the same code.
- **Symptom.** A scanner dropped its read guarantees, and continued at a node that was far behind. That node lacked the session's committed receipt, predicted `insufficient_stock` for a later order, and bound the conflict. The order was rejected although the stock was there.
- **Cause.** A conflict binds only if the view covers the token and no predecessor waits. After `drop_read_guarantees` every view covers the token, and nothing waits, so both conditions held.
- **Fix.** `SessionOrder.skipsDecidedWrite` also compares the session's last known verdict with the view. If the view lacks that write, and its successor awaits no CSN, the answer is `deferred` and the commit group decides. Other outcomes are still predicted at once.
- **Test.** `LaggingNodeTest.conflictIsNotBindingAfterDroppedGuarantees`, for the first write after the drop and for a later one.
- **Not covered.** The comparison is within one session. A missing predecessor in an earlier, linked session is not detected.
