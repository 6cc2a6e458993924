const LATENCY_FACTOR = 2;
const MAX_GROWTH_FACTOR = 10;
const HALF_LIFE_MILLIS = 2000;
const ROUND_TRIP_WINDOW_MILLIS = 30_000;

/**
 * How long a node may stay silent before the next one is asked too.
 *
 * A fixed timeout triples the load of a site that is slower than it. So the timeout is twice the
 * median of the last three acknowledgements, and decays while there are none. One slow
 * acknowledgement does not raise it, since a node that is about to stop often gives one.
 *
 * The link's round trip does not decay, so the timeout is also at least twice the fastest recent
 * answer of any kind.
 */
export class FailoverTimeout {
  #lastLatencyMillis = 0;
  #previousLatencyMillis = 0;
  #peakMillis = 0;
  #peakTimeMillis = 0;
  #lastAnswerMillis = 0;
  #roundTripMillis = 0;
  #roundTripTimeMillis = 0;

  constructor(private readonly configuredMillis: number) {}

  /** The timeout for a node that is not overloaded. */
  get minimumMillis(): number {
    return Math.min(
      Math.max(this.configuredMillis, LATENCY_FACTOR * this.#roundTripMillis),
      this.maximumMillis,
    );
  }

  get maximumMillis(): number {
    return MAX_GROWTH_FACTOR * this.configuredMillis;
  }

  /** Returns the timeout at `nowMillis`, from one to ten times `configuredMillis`. */
  getTimeoutMillis(nowMillis: number): number {
    const halfLifeCount = Math.max(0, nowMillis - this.#peakTimeMillis) / HALF_LIFE_MILLIS;
    return Math.max(this.minimumMillis, this.#peakMillis * 0.5 ** halfLifeCount);
  }

  /** Takes the latency of an answer for which the node was not asked to wait. */
  recordRoundTrip(latencyMillis: number, nowMillis: number): void {
    const lowMillis = Math.min(latencyMillis, this.#lastAnswerMillis);
    this.#lastAnswerMillis = latencyMillis;
    if (
      this.#roundTripMillis === 0 ||
      lowMillis <= this.#roundTripMillis ||
      nowMillis - this.#roundTripTimeMillis > ROUND_TRIP_WINDOW_MILLIS
    ) {
      this.#roundTripMillis = lowMillis;
      this.#roundTripTimeMillis = nowMillis;
    }
  }

  /** Takes the latency of the attempt that answered a write, from that attempt's own start. */
  recordLatency(latencyMillis: number, nowMillis: number): void {
    const lowMillis = Math.min(this.#lastLatencyMillis, this.#previousLatencyMillis);
    const highMillis = Math.max(this.#lastLatencyMillis, this.#previousLatencyMillis);
    const medianMillis = Math.min(Math.max(latencyMillis, lowMillis), highMillis);
    this.#previousLatencyMillis = this.#lastLatencyMillis;
    this.#lastLatencyMillis = latencyMillis;
    this.#peakMillis = Math.min(LATENCY_FACTOR * medianMillis, this.maximumMillis);
    this.#peakTimeMillis = nowMillis;
  }
}
