/** Wakes one loop. A notification that arrives while the loop is busy ends its next wait. */
export class Notifier {
  #notified = false;
  #wake: (() => void) | undefined;

  notify(): void {
    this.#notified = true;
    this.#wake?.();
  }

  /** Returns after a notification, `timeoutMillis` or the abort of `signal`. */
  async wait(signal: AbortSignal | undefined, timeoutMillis?: number): Promise<void> {
    if (!this.#notified && !signal?.aborted) {
      const { promise, resolve } = createDeferred<void>();
      const wake = (this.#wake = () => resolve());
      const timer = timeoutMillis === undefined ? undefined : setTimeout(wake, timeoutMillis);
      signal?.addEventListener("abort", wake);
      await promise;
      signal?.removeEventListener("abort", wake);
      clearTimeout(timer);
    }
    this.#notified = false;
  }
}

export function sleep(signal: AbortSignal | undefined, millis: number): Promise<void> {
  return new Notifier().wait(signal, millis);
}

/** Runs at most `permitCount` tasks at a time, in arrival order. */
export class Semaphore {
  readonly #waiters: (() => void)[] = [];

  constructor(private permitCount: number) {}

  async runTask<T>(task: () => Promise<T>): Promise<T> {
    if (this.permitCount-- <= 0) {
      await new Promise<void>((resolve) => this.#waiters.push(resolve));
    }
    try {
      return await task();
    } finally {
      this.permitCount++;
      this.#waiters.shift()?.();
    }
  }
}

export interface Deferred<T> {
  promise: Promise<T>;
  resolve(value: T): void;
  reject(error: unknown): void;
}

/** The promise need not be awaited: its rejection does not count as unhandled. */
export function createDeferred<T>(): Deferred<T> {
  const deferred = {} as Deferred<T>;
  deferred.promise = new Promise((resolve, reject) => Object.assign(deferred, { resolve, reject }));
  deferred.promise.catch(() => {});
  return deferred;
}

/** Delays that double from `delayMillis` to `maxDelayMillis`. */
export class Backoff {
  constructor(
    private delayMillis = 25,
    private readonly maxDelayMillis = 1000,
  ) {}

  getNextDelayMillis(): number {
    const { delayMillis } = this;
    this.delayMillis = Math.min(2 * delayMillis, this.maxDelayMillis);
    return delayMillis;
  }
}
