import type { Problem, WriteBody } from "./protocol.js";

export class OxbowError extends Error {}

/** A node refused the request, which had no effect. */
export class RefusedError extends OxbowError {
  override readonly name = "RefusedError";

  constructor(readonly problem: Problem) {
    super(`${problem.code}${problem.field ? ` (${problem.field})` : ""}: ${problem.detail}`);
  }
}

/** The write may have taken effect, and no verdict will say so. It is not sent again. */
export class OutcomeUnknownError extends OxbowError {
  override readonly name = "OutcomeUnknownError";

  constructor(
    readonly write: WriteBody,
    readonly problem: Problem,
  ) {
    super(`the outcome of sequence ${write.sequence} is unknown: ${problem.detail}`);
  }
}

/** No node answered in time, or the session was closed. A submitted write stays in the outbox. */
export class UnavailableError extends OxbowError {
  override readonly name = "UnavailableError";
}

/** Another tab or process has the session open. */
export class OutboxInUseError extends OxbowError {
  override readonly name = "OutboxInUseError";
}

/** The browser may evict the outbox, and with it the writes that no node has. Writing still works. */
export class PersistenceDeniedError extends OxbowError {
  override readonly name = "PersistenceDeniedError";
}

export function hasErrorCode(error: unknown, code: string): error is RefusedError {
  return error instanceof RefusedError && error.problem.code === code;
}
