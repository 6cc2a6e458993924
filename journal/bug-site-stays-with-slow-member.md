# A site stayed with a member whose links to it were slow

- **Found by** the design review in [slow-members.md](slow-members.md), and reproduced in the simulator.
- **Symptom.** One member's links to a site carried a third of what its writes needed. After 30 s, 216 of 300 writes had no verdict, although four members were in reach at full speed.
- **Cause.** A member's readiness depends only on its links to the group, and a site left a member only when its link was silent.
- **Fix.** A site requests an echo each second on its feed and upload links. If one takes 5 s while under 1 Mbit/s arrives, that link moves to the next member (`SlowLinkDetector`).
  The site need not know whose link is slow: each move quadruples the timeout, so on a slow uplink the moves end and every message arrives. The member stays ready, since it may serve other sites well.
- **Cost.** On an uplink below 1 Mbit/s, a long transfer is interrupted after 5 s, 20 s more, and so on while its echoes take that long. Each time, the messages in transit are sent again.
  The timeouts that one message outlasts add up to less than 4/3 of its transfer time, so it arrives within 7/3 of that (680 KB at 256 kbit/s, up and down: 97 s against 44 s).
  Only a second transfer in parallel could tell a slow member from a slow uplink without that loss, and it would share the same uplink.
  A `latest` query has a link of its own, which stays with a slow member while replies arrive.
- **Why the checks missed it.** `SlowMemberTest` and torture throttle a member's links to the group too, so it becomes unready.
- **Test.** `SlowMemberLinkTest`.
