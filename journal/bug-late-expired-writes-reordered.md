# A late site's writes with expired verdicts ran out of order

- **Found by** simulator seed 6400125, at `0834b5b6`.
- **Symptom.** A roaming session received 500 units at one site, wrote at another, and reserved 500 at the first. Its verdicts expired, and a recovery with `--wait-seconds 0` ran without the first site. When that reported, the reservation ran before the receipt.
- **Cause.** The search for a write's staged predecessor stopped at the first sequence that had run, here in the first round.
- **Fix.** It skips such sequences.
- **Cost.** None was measured.
- **Why the checks missed it.** It needs expired verdicts, an abandoned wait and a roaming session together, which seeds have only begun to draw.
- **Test.** `LateExpiredOrderTest`.
