// A line chart of the samples that the page has taken since it was opened.
import { createElement, formatDuration } from "./elements.js";

const MIN_SPAN_MILLIS = 60_000;
const MAX_SPAN_MILLIS = 30 * 60_000;

/** Samples that are further apart are not joined, since the values between them are unknown. */
const MAX_GAP_MILLIS = 6000;

/** The width and height of the plot's coordinates. The style sheet scales them. */
const PLOT_SIZE = 1000;

function createSvgElement(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  return element;
}

export class TimeChart {
  element = createElement("figure", { className: "panel chart" });
  #options;
  #samples = [];

  /** `options` is {title, seriesNames, formatValue(value), isLogarithmic}. */
  constructor(options) {
    this.#options = options;
  }

  /** `values` has one element for each series, which is undefined while that has no value. */
  addSample(values) {
    const { title, seriesNames, formatValue, isLogarithmic } = this.#options;
    const nowMillis = Date.now();
    this.#samples = [...this.#samples.filter(({ timeMillis }) => nowMillis - timeMillis <= MAX_SPAN_MILLIS), { timeMillis: nowMillis, values }];
    const spanMillis = Math.max(MIN_SPAN_MILLIS, nowMillis - this.#samples[0].timeMillis);
    const maximum = Math.max(0, ...this.#samples.flatMap((sample) => sample.values.map((value) => value ?? 0)));
    const scaleValue = isLogarithmic ? Math.log1p : Number;
    const formatPoint = (timeMillis, value) =>
      `${Math.round(PLOT_SIZE * (1 - (nowMillis - timeMillis) / spanMillis))},${Math.round(PLOT_SIZE * (1 - scaleValue(value) / scaleValue(maximum || 1)))}`;

    const plot = createSvgElement("svg", { viewBox: `0 0 ${PLOT_SIZE} ${PLOT_SIZE}`, preserveAspectRatio: "none", role: "img", "aria-label": title });
    plot.append(...seriesNames.map((_, index) => createSvgElement("path", { class: `series-${index}`, d: this.#createPath(index, formatPoint) })));
    const createLegend = (name, index) => createElement("span", { className: `series-${index}` }, `${name}: ${formatValue(values[index])}`);
    const createAxis = (...labels) => createElement("div", { className: "axis muted" }, ...labels.map((label) => createElement("span", {}, label)));
    this.element.replaceChildren(
      createElement("figcaption", {}, createElement("h2", {}, title), ...seriesNames.map(createLegend)),
      createAxis(`Peak: ${formatValue(maximum)}`, isLogarithmic ? "logarithmic" : ""),
      plot,
      createAxis(`${formatDuration(spanMillis)} ago`, "now"),
    );
  }

  #createPath(seriesIndex, formatPoint) {
    const commands = this.#samples.map(({ timeMillis, values }, index) => {
      if (values[seriesIndex] === undefined) return "";
      const previous = this.#samples[index - 1];
      const isJoined = previous?.values[seriesIndex] !== undefined && timeMillis - previous.timeMillis <= MAX_GAP_MILLIS;
      const point = formatPoint(timeMillis, values[seriesIndex]);
      // A segment of length 0 draws a single sample as a dot.
      return isJoined ? `L${point}` : `M${point}h0`;
    });
    return commands.join("");
  }
}
