import type { Answer } from "./answer.js";
import type { Credential } from "./credential.js";
import { VALIDATION_SCOPE_HEADER } from "./request.js";

const MAX_HASH_COUNT = 4;
/** Nodes of all releases give these refusals only after they have verified the signature. */
const VALIDITY_REFUSAL = /^the token (expired|is not valid) /;

/**
 * One principal's bearer tokens whose signature a node has verified. A client cannot verify a token,
 * so any other may be forged.
 */
export class VerifiedTokens {
  hashes: readonly string[] = [];
  /** By hash, the unverified tokens with which writes were submitted. They are never stored. */
  readonly submitters = new Map<string, Credential>();

  /** Returns whether `hash` is new. It then replaces the oldest of a full list. */
  addHash(hash: string): boolean {
    if (this.hashes.includes(hash)) {
      return false;
    }
    this.hashes = [...this.hashes, hash].slice(-MAX_HASH_COUNT);
    this.submitters.delete(hash);
    return true;
  }
}

/** Returns whether the answer to an authenticated request shows a valid signature. */
export function provesSignature({ response, reply, problem }: Answer): boolean {
  return (
    (response.ok && reply !== undefined) ||
    response.headers.has(VALIDATION_SCOPE_HEADER) ||
    (problem?.code === "unauthorized" && VALIDITY_REFUSAL.test(problem.detail))
  );
}
