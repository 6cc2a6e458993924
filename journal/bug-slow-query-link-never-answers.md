# Overlapping queries kept closing a slow query link

- **Found by** an independent tester (a model) of the site nodes' fixes.
- **Symptom.** With a round trip of 1.1 s and a closed query link, five readers with another site's token got only `session_ahead` for 25 s. With an open link they were served at 2.5 s.
- **Cause.** A query's 3 s include the link's set-up. Its timeout closed the link that had just opened, and the younger queries met the same end on the next one.
- **Fix.** `QueryLink` leaves a member only for a query that began while its link was open.
- **Cost.** If a new link leads to a member that accepts it and never answers, one more query fails before the node leaves it.
- **Why the checks missed it.** No test sent overlapping queries over so long a round trip.
- **Test.** `QueryLinkTest`.
