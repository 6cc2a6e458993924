import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

const SOURCE_DIRECTORY = new URL("../../../src/", import.meta.url);

test("no source file imports itself through others, even for a type", () => {
  const checkedFiles = new Set<string>();
  const checkImports = (file: string, importers: string[]): void => {
    assert.ok(!importers.includes(file), `import cycle: ${[...importers, file].join(" -> ")}`);
    if (checkedFiles.has(file)) {
      return;
    }
    checkedFiles.add(file);
    const url = new URL(file, SOURCE_DIRECTORY);
    for (const [, path] of readFileSync(url, "utf8").matchAll(/"(\.[\w./-]+)\.js"/g)) {
      const imported = new URL(`${path}.ts`, url).href.slice(SOURCE_DIRECTORY.href.length);
      checkImports(imported, [...importers, file]);
    }
  };

  checkImports("index.ts", []);
  checkImports("node/file-store.ts", []);

  assert.ok(checkedFiles.has("write-window.ts"), "the check follows imports");
});
