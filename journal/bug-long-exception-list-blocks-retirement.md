# A long exception list kept a site from being retired

- **Found by** a review (by a model) of the fix in [bug-retired-site-exceptions-hidden.md](bug-retired-site-exceptions-hidden.md), and reproduced on real processes with a proxy that withholds the count.
- **Symptom.** `retire-site` failed with "no node answered", after it had made the site read-only. At 1.1 s for 100,000 entries, that takes about a million, resolved ones included.
- **Cause.** It counted the open exceptions for its last message before it removed the site, within `--timeout`.
- **Fix.** It removes the site first. If the count then fails, it says so and succeeds.
- **Cost.** The JSON result then lacks `open_exceptions`.
- **Why the checks missed it.** The tests retired sites with short lists.
- **Test.** `RetireSiteTest`.
