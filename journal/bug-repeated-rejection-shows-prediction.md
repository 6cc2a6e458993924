# A repeated rejection withheld its reason but showed its prediction

Simulator seed 53 found it after a gap. A roaming write was rejected, and a second site stored that verdict with its details withheld. That site resubmitted first, so the group repeated the withheld rejection.
It then compared the write's prediction with it, and attached the prediction's result in full.

`ResultChange.compare` now withholds the predicted result whenever the detail is withheld, which also covers a duplicate of such a verdict.

The checker did not recognize the withheld verdict as a repetition, ran the write in its model, and diverged. `RestoreCheck.repeatsRejection` now accepts a withheld rejection with the same code.

The lost details were [a bug of their own](bug-gap-loses-rejection-details.md).
