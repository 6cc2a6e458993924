// Builds elements and formats values. Strings always become text nodes, never markup.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child !== null && child !== undefined));
  return element;
}

/** `tone` is one of good, warning, busy, bad and neutral. */
export function createBadge(tone, text) {
  return createElement("span", { className: `badge ${tone}` }, text);
}

export function createNotice(tone, ...content) {
  return createElement("p", { className: `notice ${tone}` }, ...content);
}

export function createPanel(title, ...content) {
  return createElement("section", { className: "panel" }, createElement("h2", {}, title), ...content);
}

/** `tiles` is a list of [label, value, optional note]. */
export function createTiles(tiles) {
  const createTile = ([label, value, note]) =>
    createElement(
      "div",
      { className: "tile" },
      createElement("span", { className: "muted" }, label),
      createElement("strong", {}, value),
      note && createElement("small", { className: "muted" }, note),
    );
  return createElement("div", { className: "tiles" }, ...tiles.map(createTile));
}

/** `facts` is a list of [label, text]. One without text is left out. */
export function createFactList(facts) {
  const createFact = ([label, text]) => [createElement("dt", {}, label), createElement("dd", {}, text)];
  return createElement("dl", {}, ...facts.filter(([, text]) => text).flatMap(createFact));
}

/** `columns` is a list of {title, renderCell(row), isNumber}. */
export function createTable(columns, rows) {
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      {},
      ...columns.map((column) =>
        createElement(tag, { className: column.isNumber ? "number" : "", abbr: column.title }, getContent(column)),
      ),
    );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", (column) => column.title)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", (column) => column.renderCell(row)))),
  );
}

/** Replaces the children only if they differ, which keeps the user's selection and focus. */
export function updateChildren(container, ...children) {
  const replacement = children.filter((child) => child !== null);
  const isSame =
    replacement.length === container.childNodes.length &&
    replacement.every((child, index) => child.isEqualNode(container.childNodes[index]));
  if (!isSame) {
    container.replaceChildren(...replacement);
  }
}

const NO_VALUE = "–";

export function formatCount(count) {
  return count === undefined ? NO_VALUE : Math.round(count).toLocaleString("en-US");
}

export function formatDuration(millis) {
  if (millis === undefined) return NO_VALUE;
  const seconds = Math.round(millis / 1000);
  if (seconds < 1) return "< 1 s";
  if (seconds < 120) return `${seconds} s`;
  const minutes = Math.floor(seconds / 60);
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** `time` is in RFC 3339 and UTC. */
export function formatTime(time) {
  return `${time.slice(0, 10)} ${time.slice(11, 19)} UTC`;
}

export function formatBytes(byteCount) {
  if (byteCount === undefined) return NO_VALUE;
  const units = ["B", "kB", "MB", "GB", "TB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

/** Returns a JSON value in words, such as "quantity 2, dock D2". */
export function formatValue(value) {
  if (value === null) return "none";
  if (JSON.isRawJSON(value)) return value.rawJSON;
  if (Array.isArray(value)) return value.map(formatValue).join("; ");
  if (typeof value !== "object") return String(value);
  return Object.entries(value).map(([name, field]) => `${formatFieldName(name)} ${formatValue(field)}`).join(", ");
}

export function formatFieldName(name) {
  return name.replaceAll("_", " ");
}
