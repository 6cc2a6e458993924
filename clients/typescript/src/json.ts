/** A 64-bit integer. It is a `bigint` in a reply only if a `number` cannot hold it exactly. */
export type Integer = number | bigint;

export type Json =
  null | boolean | number | bigint | Decimal | string | Json[] | { [name: string]: Json };

/**
 * A JSON number that keeps its text, such as `20.00` or `12345678901234567.89`. Arithmetic on it
 * uses the nearest double.
 */
export class Decimal extends Number {
  constructor(readonly text: string) {
    super(text);
    if (!/^-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?$/.test(text)) {
      throw new SyntaxError(`text ${JSON.stringify(text)} is not a JSON number`);
    }
  }

  override toString(): string {
    return this.text;
  }
}

/** Prefixes a number while it is a string. It is random so that no user's string starts with it. */
const NUMBER_MARKER = `number-${crypto.getRandomValues(new Uint32Array(4)).join("-")}:`;
const MARKED_NUMBER = new RegExp(`"${NUMBER_MARKER}([^"]+)"`, "g");
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
/** Matches every document that has a number other than a small integer. */
const POSSIBLY_INEXACT_NUMBER = /(?:^|[\s:,[])(?:-0|-?\d{16}|-?\d+[.eE])/;

/**
 * Like `JSON.parse`, but `formatJson` restores the text of every number. One that a `number` cannot
 * reproduce becomes a `bigint` if it is an integer, and otherwise a `Decimal`.
 */
export function parseJson<T = Json>(text: string): T {
  if (!POSSIBLY_INEXACT_NUMBER.test(text)) {
    return JSON.parse(text);
  }
  const markedText = text.replace(STRING_OR_NUMBER, (token) =>
    token.startsWith('"') || (isSafeNumber(Number(token)) && String(Number(token)) === token)
      ? token
      : `"${NUMBER_MARKER}${token}"`,
  );
  return JSON.parse(markedText, (_, value: unknown) => {
    if (typeof value !== "string" || !value.startsWith(NUMBER_MARKER)) {
      return value;
    }
    const token = value.slice(NUMBER_MARKER.length);
    return /^-?[1-9]\d*$/.test(token) ? BigInt(token) : new Decimal(token);
  });
}

/**
 * Like `JSON.stringify`, but accepts `bigint` and `Decimal`, and throws for a `number` that may be
 * rounded and for an invalid `Date`.
 */
export function formatJson(root: unknown): string {
  return JSON.stringify(root, function (this: Record<string, unknown>, name, value: unknown) {
    if (value === null && this[name] instanceof Date) {
      throw new RangeError(`"${name}" is an invalid Date`);
    }
    if (typeof value === "number" && !isSafeNumber(value)) {
      throw new RangeError(
        `"${name}" is ${value}, which is not a safe number; pass a bigint or a Decimal`,
      );
    }
    return typeof value === "bigint" || value instanceof Decimal
      ? `${NUMBER_MARKER}${value}`
      : value;
  }).replace(MARKED_NUMBER, "$1");
}

function isSafeNumber(value: number): boolean {
  return Math.abs(value) <= Number.MAX_SAFE_INTEGER;
}
