const MIN_LENGTH = 1 << 10;
const INITIAL_LENGTH = 16 << 10;
/** Lengths are in UTF-16 code units, each of which takes at most 3 bytes. */
const MAX_LENGTH = 512 << 10;
const TARGET_MILLIS = 1000;
const SLOW_MILLIS = 4000;
const MAX_TRANSFER_MILLIS = 30_000;

/**
 * Sizes batches by what the link is known to carry in a second.
 *
 * `fetch` does not report an upload's progress. The measured rate stands in for it: a batch is not
 * hedged, and does not time out, while it can still be in transfer.
 */
export class BatchBudget {
  #lengthPerSecond = INITIAL_LENGTH;
  /** Below the length of a batch that was refused as a whole. */
  #lengthLimit = Infinity;

  get maxLength(): number {
    return Math.min(this.#lengthPerSecond, this.#lengthLimit);
  }

  /** Returns twice the expected transfer time of a batch of `length`. */
  getTransferMillis(length: number): number {
    const expectedSeconds = Math.max(0, length - MIN_LENGTH) / this.#lengthPerSecond;
    return Math.min(2000 * expectedSeconds, MAX_TRANSFER_MILLIS);
  }

  recordAnswer(length: number, elapsedMillis: number): void {
    const measuredRate = (1000 * length) / elapsedMillis;
    if (elapsedMillis < TARGET_MILLIS) {
      this.#setRate(Math.max(this.#lengthPerSecond, measuredRate));
    } else if (elapsedMillis >= SLOW_MILLIS) {
      this.#setRate(measuredRate);
    }
  }

  recordTimeout(length: number): void {
    this.#setRate(Math.min(this.#lengthPerSecond, length) / 4);
  }

  recordBatchRefusal(length: number): void {
    this.#lengthLimit = length / 2;
  }

  /** The writes behind a refused one were sent in vain, and the next may be refused too. */
  recordWriteError(): void {
    this.#setRate(MIN_LENGTH);
    this.#lengthLimit = Infinity;
  }

  /** The device may be on another link when it next has writes to send. */
  recordIdle(): void {
    this.#setRate(Math.min(this.#lengthPerSecond, INITIAL_LENGTH));
    this.#lengthLimit = Infinity;
  }

  #setRate(lengthPerSecond: number): void {
    this.#lengthPerSecond = Math.min(Math.max(lengthPerSecond, MIN_LENGTH), MAX_LENGTH);
  }
}
