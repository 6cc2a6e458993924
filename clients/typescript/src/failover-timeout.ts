const LATENCY_FACTOR = 2;
const MAX_GROWTH_FACTOR = 10;
const HALF_LIFE_MILLIS = 2000;

/**
 * How long a node may stay silent before the next one is asked too.
 *
 * A fixed timeout triples the load of a site that is slower than it. So the timeout is twice the
 * slowest recent acknowledgement. A paused node does not raise it, because the attempt that answers
 * is another node's, and that one is fast.
 */
export class FailoverTimeout {
  #peakMillis = 0;
  #peakTimeMillis = 0;

  constructor(readonly minimumMillis: number) {}

  get maximumMillis(): number {
    return MAX_GROWTH_FACTOR * this.minimumMillis;
  }

  /** Returns the timeout at `nowMillis`, from one to ten times the minimum. */
  getTimeoutMillis(nowMillis: number): number {
    const halfLifeCount = Math.max(0, nowMillis - this.#peakTimeMillis) / HALF_LIFE_MILLIS;
    return Math.max(this.minimumMillis, this.#peakMillis * 0.5 ** halfLifeCount);
  }

  /** Takes the latency of the attempt that answered a write, from that attempt's own start. */
  recordLatency(latencyMillis: number, nowMillis: number): void {
    const timeoutMillis = Math.min(LATENCY_FACTOR * latencyMillis, this.maximumMillis);
    if (timeoutMillis > this.getTimeoutMillis(nowMillis)) {
      this.#peakMillis = timeoutMillis;
      this.#peakTimeMillis = nowMillis;
    }
  }
}
