# The recorded address of a node that was never dialed went stale

- **Found by** an independent tester (a model), from reading the fix in [bug-dns-outage-stops-failover.md](bug-dns-outage-stops-failover.md). It was not shown on real processes.
- **Symptom.** If a member's name got a new address and DNS failed later, a node without the uplink would fail over to the old address.
- **Cause.** A node looked up only the hosts that it dialed or had no address for.
- **Fix.** It looks up the commit nodes and its peers at its start, and every 10 minutes.
- **Cost.** Those look-ups.
- **Why the checks missed it.** The test changed no address.
- **Test.** `AddressCacheTest.prefetchRefreshesTheAddressOfAHostThatIsNeverDialed`.
