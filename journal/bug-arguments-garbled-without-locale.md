# Without a locale, arguments lost their non-ASCII characters

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Under cron, receipts of `Größe` and `Grüße` both committed to one key with replacement characters.
- **Cause.** The JVM decodes arguments in the locale's character set, which is ASCII if no locale is set, or if any category names one that is not installed. No system property changes that.
- **Fix.** In those cases the launcher sets `LC_ALL=C.UTF-8`. An argument that still does not decode is refused with status 2.
- **Cost.** One `locale` process for each command. A key that holds U+FFFD cannot be an argument; `write --file` reaches it.
- **Why the checks missed it.** The tests called the command's class, not the launcher.
- **Test.** `BadInputTest.argumentsArriveIntactOrAreRefused`.
