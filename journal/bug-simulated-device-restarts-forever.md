# A simulated device restarted its client forever

- **Found by** `SimulationTest`, whose seed 7 did not converge at 4855d7d8. The fault was in the simulator, and not in the product.
- **Symptom.** A roaming device kept 66 writes in its outbox, although all nodes were ready and at one CSN.
- **Cause.** The next worker had delivered those writes at `site-002`, so the client [blocked them at any other site](bug-signed-scans-stranded-or-overtaken.md) until their verdicts. The first 12 verdicts had expired. A stream omits those, and the client looks them up after 2 s without a verdict. After the faults, `ScannerDevice` moves a device to the site of its blocked write's partition, by restarting the client. That was `site-003`, where the device already was, so it restarted the client every 500 ms and no lookup was ever sent.
- **Fix.** The device moves only if it is at another site. With that change alone, seed 7 passes at 4855d7d8: the client's first lookup is answered 2.1 s after its opening.
- **Tests.** That seed. Later commits have changed its schedule, so `SignedDeliveryTest.writeDeliveredToAnotherSiteLeavesTheOutboxAfterItsVerdictHasExpired` covers the client's part. It needs no fix to pass.
- **Cost.** None. The client is unchanged, so a process that always exits within 2 s still never learns that such a write's verdict has expired.
