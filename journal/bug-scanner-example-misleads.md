# The scanner page kept a stale line, and booked a barcode as a quantity

**Found by** a pilot user (a model), in Chromium. `check-example.ts` covers both.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The stock line stayed "tentative" after the verdict | It was read again only after an acknowledgement | Each verdict repeats the read. A tentative line is also read every 2 s, since another scanner's write gives this page no verdict |
| A barcode in the quantity field committed 340,000,000 units | No check | Five or more digits need a confirmation. `window.confirm` would accept the Enter of the next scan, so the page has a dialog whose default button cancels |

A verdict whose result has changed is now a notice too. The clients store the first prediction with the write and compare the verdict with that,
because a node compares it with the copy that committed, which after a failover need not be the one that the worker saw.

## A second review, by an independent tester (a model)

| How it showed | Cause | Fix |
| --- | --- | --- |
| A committed scan returned to "at the site, not yet final" after a sign-in. A browser check timed out once for that, and the cause is from reading | The page listed the pending writes, which include one for a moment after its callback | Progress never replaces a verdict |
| A quantity of 0 and a blank SKU were queued | No check | The form refuses them |
| Cancel in the quantity dialog blocked Show stock | It empties a required field | A read needs only the SKU |
| Raw JSON, and one line for 250 queued scans | | Results are in words, and queued scans are summed |

`check-example.ts` and `check-offline-example.ts` cover these.
