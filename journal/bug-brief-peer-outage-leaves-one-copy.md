# A write stayed on one disk after a brief outage of the only peer

- **Found by** simulator seed 11 of the exact recovery, at d8bb7e9e.
- **Symptom.** Node c was cut off, and node b restarted within the failure timeout. Two writes that node a accepted meanwhile committed. After node a's disk was replaced, a recovery lacked them.
- **Cause.** A node copies its writes to a returning peer only if [it had found itself alone](bug-single-disk-write-not-retained.md). It never noticed that outage, and a committed entry is sent to no peer.
- **Fix.** A node also counts as having been alone if every acknowledging peer has a new link.
- **Cost.** A reconnection to the only peer copies the writes of twice the failure timeout, which that peer may already hold.
- **Limit, from the code.** While a third node stays connected, no copy is made, although that node gets its entries in batches and may lack the last ones.
- **Why the checks missed it.** The directed tests kept the peers down until their failure was detected. The seed passes on later builds, whose schedule differs.
- **Test.** `BriefPeerOutageTest`.
