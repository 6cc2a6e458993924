# A slow path opened no link to a witness, and a one-way cut stayed unnoticed

- **Found by** two independent testers (models), of the operator's tools and of speed, on real processes.
- **Symptom.** With TLS and a round trip of 1.6 s to the witnesses, an election stopped all verdicts until the delay ended. A one-way cut from the leader to two witnesses stopped them for 15 s, and a full cut for 7 s.
- **Cause.** `WitnessLink` applied its silence timeout of 3 s to the TCP, TLS and protocol handshakes together. A witness kept sending heartbeats to a leader that it no longer heard, until it closed the link after 10 s.
- **Fix.** The timeout applies to each step of the handshake, as on other links. A witness sends no heartbeat once a link that has had a message is silent for a second.
- **Cost.** An outage of one direction now reopens the link after 4 s.
- **Limit.** No link to a witness opens at a round trip above 3 s.
- **Test.** `WitnessLinkTest`, and `WitnessGateTest.leaderHandsOverAboutAsSoonAfterAOneWayCutAsAfterAFullOne`.
