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

test("every form of a JSON number keeps its text", () => {
  for (const integer of ["0", "-0", "20", "-510", "12345678901234567", "9".repeat(40)]) {
    for (const fraction of ["", ".0", ".00", ".5", ".89", ".0000001", ".1000000000000000055"]) {
      for (const exponent of ["", "e0", "E+2", "e-7", "e+21", "e400"]) {
        const number = integer + fraction + exponent;
        for (const text of [number, `[${number}]`, `{"a":${number},"b":":${number}"}`]) {
          assert.equal(formatJson(parseJson(text)), text);
        }
      }
    }
  }
  const [price, weight] = parseJson<[number, number]>("[20.50,1.5]");
  assert.deepEqual([price * 2, price.toFixed(1), `${price}`, weight], [41, "20.5", "20.50", 1.5]);
});

test("a number that may be rounded is refused", () => {
  for (const quantity of [2 ** 53, -(2 ** 53), NaN, Infinity]) {
    assert.throws(() => formatJson({ quantity }), /"quantity" is .* pass a bigint/);
  }
});

test("an invalid Date is refused, and not sent as null", () => {
  const args = { expires_at: new Date("tomorrow") };
  assert.throws(() => formatJson({ args }), /"expires_at" is an invalid Date/);
  assert.equal(formatJson([new Date(0), null]), '["1970-01-01T00:00:00.000Z",null]');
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
