import type { CallbackDispatcher } from "./callback-dispatcher.js";
import type { NodePool } from "./node-pool.js";
import { VerdictFollower } from "./verdict-follower.js";
import { WriteSender } from "./write-sender.js";
import type { WriteWindow } from "./write-window.js";

/** Starts and stops the loops that send one chain's writes and collect their verdicts. */
export class ChainRunner {
  #controller: AbortController | undefined;
  #completion: Promise<unknown> = Promise.resolve();

  constructor(
    readonly window: WriteWindow,
    private readonly pool: NodePool,
    private readonly callbacks: CallbackDispatcher,
  ) {}

  /** Does nothing if the loops are running. */
  startLoops(): void {
    if (this.#controller) {
      return;
    }
    const { signal } = (this.#controller = new AbortController());
    const sender = new WriteSender(this.window, this.pool, this.callbacks, signal);
    const follower = new VerdictFollower(this.window, this.pool, this.callbacks, signal);
    // A stopped sender first records which nodes may hold its last batch.
    this.#completion = this.#completion.then(() =>
      Promise.all([sender.sendWrites(), follower.followVerdicts(), follower.pollPendingWrites()]),
    );
  }

  stopLoops(): void {
    this.window.markWritesDelayed();
    this.#controller?.abort();
    this.#controller = undefined;
  }
}
