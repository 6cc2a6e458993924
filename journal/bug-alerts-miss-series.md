# Prometheus lost the members' `site` label, and no alert covered a witness's repair

- **Found by** an independent tester (a model), with Prometheus 2.34.
- **Symptom.** `oxbow_commit_site_connected{site="site-001"}` was empty. A witness that had replaced a damaged log did not fire `OxbowNodeRepaired`.
- **Cause.** The alerts need the target label `site`, and Prometheus renames a scraped label of the same name unless the job has `honor_labels`. The rule omitted the witnesses' counter.
- **Fix.** The manual and the rules' file ask for `honor_labels: true`, and the rule has the counter. Renaming the gauges' label would have broken the queries of fleets that already set it.
- **Cost.** An operator must add the option to the scrape job.
- **Test.** `AlertRulesTest` checks that the rule names every counter of repairs. No test runs Prometheus.
