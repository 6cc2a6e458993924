# One site on a slow uplink held up the resubmission of the whole fleet

- **Found by** simulator seed 4700001027, in which a cut had made one node's link look slow.
- **Symptom.** After a restore with a gap, only one node of a site with a slow or long uplink (a round trip of 2 s or more) offered its writes. `confirm-gap` waited its whole `--wait-seconds` for the other two, and no site was served meanwhile. Those two then resubmitted late. No write was lost.
- **Cause.** A node learns of a gap only when a member refuses its feed. A node with a slow link precedes its peers, and its claim on the uplink does not expire. It kept that claim on the refused feed, so its peers never connected.
- **Fix.** A node that awaits its release claims nothing (`Uplink.isClaimExpired`).
- **Why the checks missed it.** The restore scenarios draw cuts and power losses, and no slow uplink.
- **Test.** `SlowUplinkGapTest`.
