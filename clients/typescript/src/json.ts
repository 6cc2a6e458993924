/** A 64-bit integer. It is a `bigint` in a reply only if a `number` cannot hold it exactly. */
export type Integer = number | bigint;

export type Json = null | boolean | number | bigint | string | Json[] | { [name: string]: Json };

/** Prefixes a bigint while it is a string. It is random so that no user's string starts with it. */
const BIGINT_MARKER = `bigint-${crypto.getRandomValues(new Uint32Array(4)).join("-")}:`;
const MARKED_BIGINT = new RegExp(`"${BIGINT_MARKER}(-?\\d+)"`, "g");
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** Like `JSON.parse`, but returns integers beyond 2^53 - 1 as `bigint`. */
export function parseJson<T = Json>(text: string): T {
  if (!/\d{16}/.test(text)) {
    return JSON.parse(text);
  }
  const markedText = text.replace(STRING_OR_NUMBER, (token) =>
    /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token))
      ? `"${BIGINT_MARKER}${token}"`
      : token,
  );
  return JSON.parse(markedText, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(BIGINT_MARKER)
      ? BigInt(value.slice(BIGINT_MARKER.length))
      : value,
  );
}

/** Like `JSON.stringify`, but accepts `bigint`, and throws for a `number` that may be rounded. */
export function formatJson(root: unknown): string {
  return JSON.stringify(root, (name, value: unknown) => {
    if (typeof value === "number" && !(Math.abs(value) <= Number.MAX_SAFE_INTEGER)) {
      throw new RangeError(`"${name}" is ${value}, which is not a safe number; pass a bigint`);
    }
    return typeof value === "bigint" ? BIGINT_MARKER + value : value;
  }).replace(MARKED_BIGINT, "$1");
}
