# A token that had grown too long was refused even with `drop_read_guarantees`

- **Found by** an independent tester (a model) of the write path.
- **Symptom.** One token passed through 395 principals, each of which wrote once. Every request with it then got 400, also the one that should shorten it.
- **Cause.** A node returns other principals' marks as they came ([bug-forged-token-reveals-session.md](bug-forged-token-reveals-session.md)), and checked the length before it dropped the guarantees.
- **Fix.** With that parameter, the token is shortened first. The refusal names the parameter.
- **Not chosen.** Evicting other principals' marks would end their guarantees silently.
- **Cost.** None.
- **Why the checks missed it.** The long tokens of the tests were merged from short ones, which a client can send in parts.
- **Test.** `ClientSecurityTest.dropsTheReadGuaranteesOfATokenThatManyPrincipalsHaveMadeTooLong`.
