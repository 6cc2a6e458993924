import type { Problem } from "./protocol.js";

export const SESSION_TOKEN_HEADER = "Oxbow-Session-Token";

/** A node takes 64 tokens in a request. */
const MAX_HEADER_TOKENS = 48;
/** Proxies commonly limit a header to 8 KiB. */
const MAX_HEADER_LENGTH = 6 << 10;

/** Returns the leading tokens that fit one request. Merging needs at least two. */
export function selectHeaderTokens(tokens: string[]): string[] {
  let length = 0;
  const endIndex = tokens.findIndex((token, index) => {
    length += token.length + 1;
    return index === MAX_HEADER_TOKENS || (index >= 2 && length > MAX_HEADER_LENGTH);
  });
  return endIndex < 0 ? tokens : tokens.slice(0, endIndex);
}

export function exceedsHeader({ tokens }: TokenSnapshot): boolean {
  return selectHeaderTokens(tokens).length < tokens.length;
}

/** The tokens sent with one request. */
export interface TokenSnapshot {
  tokens: string[];
  dropCount: number;
}

/** The tokens that no later response has merged yet. Each request, stream and outbox can add one. */
export class SessionTokens {
  /** The `history_forked` that a copy or an outbox has met, and no call of the application has. */
  unreportedFork: Problem | undefined;

  readonly #tokens = new Set<string>();
  #dropCount = 0;
  /** Set while the read guarantees are being dropped. */
  pendingDrop: Promise<unknown> | undefined;

  takeSnapshot(): TokenSnapshot {
    return { tokens: [...this.#tokens], dropCount: this.#dropCount };
  }

  /** Replaces `sent` by `received`, which covers it, and returns the snapshot of `received`. */
  replaceTokens(sent: TokenSnapshot, received: string): TokenSnapshot {
    if (this.isCurrent(sent)) {
      sent.tokens.forEach((token) => this.#tokens.delete(token));
      this.#tokens.add(received);
    }
    return { tokens: [received], dropCount: sent.dropCount };
  }

  addTokens(restored: string[]): void {
    restored.forEach((token) => this.#tokens.add(token));
  }

  /** Returns false if the read guarantees were dropped after `sent` was taken. */
  isCurrent(sent: TokenSnapshot): boolean {
    return sent.dropCount === this.#dropCount;
  }

  /**
   * Runs `sendRequest`, or joins the call that is running it. The tokens of requests in flight are
   * ignored, since they would bring the dropped guarantees back.
   */
  async dropReadGuarantees(sendRequest: () => Promise<unknown>): Promise<void> {
    if (!this.pendingDrop) {
      this.#dropCount++;
      this.pendingDrop = sendRequest().finally(() => (this.pendingDrop = undefined));
    }
    await this.pendingDrop;
  }
}
