# A token from another site was refused for as long as the feed lagged

- **Found by** a review (by a model), and reproduced in the simulator.
- **Symptom.** A scanner had read a tentative write at another site, which had long committed. While its new site's frames arrived 3 s late, each of its reads and `writes_follow_reads` writes got `session_ahead`.
- **Cause.** The commit group names its latest CSN as the one that covers a token. A request waits 2 s for it, and each retry asked again and got a later one.
- **Fix.** A node keeps the first answer for each of its last 1,024 tokens (`TokenResolutions`), so a retry waits for the same CSN.
- **Not chosen.** Returning the resolved token with the refusal: if the link then failed, the scanner's first site would refuse a token that it had covered.
- **Cost.** Up to 1,024 tokens on the heap. The first request is still refused.
- **Why the checks missed it.** The tests cut or healed links, and none delayed a feed steadily.
- **Test.** `ResentWriteTest.tokenOfAnotherSiteIsServedWhileTheFeedLagsSteadily`.
