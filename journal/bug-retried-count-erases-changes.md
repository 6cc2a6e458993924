# The retry of a rejected count brought picked units back

- **Found by** an independent tester (a model) of the freight rules.
- **Symptom.** A cut site counted 10 units and picked them. The count was rejected with `count_superseded`. Its retry set the stock to 10 again, unlisted, and another site reserved them.
- **Cause.** A retry is a new call, which observes the present state, while `counted` describes an earlier one. In the same way the retry of a pick that was rejected with `holding_changed` consumed the other holding.
- **Fix.** A definition's `refuse_retry` lists the rejections that have no retry: all for `count_stock`, and `holding_changed` for the procedures that change a holding.
- **Rejected.** A retry with the original's observations would end the retry of a chain, because the retried reservation has a new `holding_id`.
- **Cost.** The supervisor sends a new write. The pack must be registered again.
- **Why the checks missed it.** The checker's model takes a count's difference from its verdict.
- **Test.** `ExceptionApiTest.procedureCanRefuseTheRetryOfARejection` and `CountTest.countAndWriteOnAChangedHoldingHaveNoRetry`.
