# A recovery moved an exception to another site's list

- **Found by** an equivalence seed of the simulator.
- **Symptom.** A write had three copies at two sites, two of them with a wrong prediction. Its exception was on the other site's list after the recovery.
- **Cause.** The first such copy to arrive is listed. A recovery meets the copies by replica set, and not in their order of arrival.
- **Fix.** A recovered duplicate with an unchanged verdict lists nothing, unless its set had the exception at that verdict's CSN. A duplicate's exception has its own report.
- **Cost.** A report reads one more key for each write.
- **Why the checks missed it.** The seeds rarely draw three such copies.
- **Test.** `RecoveryEnvironmentTest.exceptionOfACopyStaysOnItsList`.
