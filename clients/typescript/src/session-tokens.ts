export const SESSION_TOKEN_HEADER = "Oxbow-Session-Token";

/** The tokens sent with one request. */
export interface TokenSnapshot {
  tokens: string[];
  generation: number;
}

/** The tokens that no later response has merged yet: at most one per concurrent request. */
export class SessionTokens {
  readonly #tokens = new Set<string>();
  #generation = 0;

  takeSnapshot(): TokenSnapshot {
    return { tokens: [...this.#tokens], generation: this.#generation };
  }

  /** Replaces `sent` by `received`, which covers it, and returns the snapshot of `received`. */
  replaceTokens(sent: TokenSnapshot, received: string): TokenSnapshot {
    if (sent.generation === this.#generation) {
      sent.tokens.forEach((token) => this.#tokens.delete(token));
      this.#tokens.add(received);
    }
    return { tokens: [received], generation: sent.generation };
  }

  addTokens(restored: string[]): void {
    restored.forEach((token) => this.#tokens.add(token));
  }

  /** Ignores the responses of requests in flight, which would bring dropped guarantees back. */
  startGeneration(): void {
    this.#generation++;
  }
}
