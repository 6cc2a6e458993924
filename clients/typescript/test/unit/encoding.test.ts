import assert from "node:assert/strict";
import { test } from "node:test";
import { EventStreamParser } from "../../src/event-stream.js";
import { formatJson, parseJson } from "../../src/index.js";
import { formatTarget } from "../../src/request.js";

test("64-bit integers survive a round trip, and strings of digits stay strings", () => {
  const text =
    '[9007199254740991,9007199254740992,-9223372036854775808,0.1234567890123456,"9007199254740993","\\\\","\\":9007199254740993"]';
  const expected = [
    2 ** 53 - 1,
    2n ** 53n,
    -(2n ** 63n),
    0.1234567890123456,
    "9007199254740993",
    "\\",
    '":9007199254740993',
  ];
  assert.deepEqual(parseJson(text), expected);
  assert.equal(formatJson(expected), text);
});

test("a number that may be rounded is refused", () => {
  for (const quantity of [2 ** 53, -(2 ** 53), NaN, Infinity]) {
    assert.throws(() => formatJson({ quantity }), /"quantity" is .* pass a bigint/);
  }
});

test("events are parsed wherever the stream is split", () => {
  const bytes = new TextEncoder().encode(': ping\n\nid: 1\nevent: verdict\ndata: "ü€"\n\n');
  for (let index = 0; index <= bytes.length; index++) {
    const parser = new EventStreamParser();
    const events = [bytes.slice(0, index), bytes.slice(index)].flatMap((chunk) =>
      parser.parseChunk(chunk),
    );
    assert.deepEqual(events, [{ type: "verdict", data: '"ü€"' }]);
  }
});

test("a path segment cannot leave its position", () => {
  assert.equal(
    formatTarget(["p", "../a?b"], { after: "+&", view: undefined }),
    "/v1/p/..%2Fa%3Fb?after=%2B%26",
  );
  assert.throws(() => formatTarget(["records", ".."]), RangeError);
});
