# Four tests could fail on a loaded machine

A model that audited the checks found these by reading. None had been seen to fail. In each, the set-up assumed a speed, so each now observes whether its set-up held.

| Test | Assumed | Now |
| --- | --- | --- |
| `expiredCertificateLosesItsOpenLinks` | A handshake and a query take under 5 s | If the certificate has expired by then, the link is opened again with twice the lifetime. A failure before the expiry still fails the test |
| `sendsFewCopiesOverASlowLink` | No node is silent for 200 ms | The real run checks that the backlog drains. The copies are counted in virtual time, where the bound is one copy in place of two: `DeliveryTest.slowLinkCarriesEachWriteOnce`, and a new test in `transport.test.ts` |
| `TruncatedLogTest` | The scanner wrote in the half second before the cut | It heals and cuts again until a cut has dropped a verdict, and fails if none does |
| `bodyThatKeepsArrivingOutlastsItsTimeout` | No pause of 1 s | It times each byte together with a round trip through the node's loop, and starts again after a pause as long as the timeout |

Without the time that `BatchBudget` allows for a transfer, the TypeScript client sent 1,532 copies of 1,000 writes in the new test. That is below the old bound.
The Java client's copies are no longer counted over real sockets.
