// Charts over time.

import { h } from "./dom.js";
import uPlot from "./uplot.js";

const PALETTE = ["#4c7be0", "#2a9d8f", "#b06fd6", "#d99a1e", "#7f8ca3"];
const AXIS = {
  stroke: "#8792a5",
  grid: { stroke: "#8792a522" },
  ticks: { show: false },
  font: "12px system-ui",
};
// For each size of tick in seconds: its format, then what is added at a new year, month and day.
const TICKS = [
  [86400, "{D} {MMM}", null, null, null, null, null, null, 1],
  [60, "{HH}:{mm}", "\n{D} {MMM}", null, "\n{D} {MMM}", null, null, null, 1],
  [1, "{HH}:{mm}:{ss}", null, null, null, null, null, null, 1],
  [0.001, "{mm}:{ss}.{fff}", null, null, null, null, null, null, 1],
];

/** A chart that follows its box's width. `series` are uPlot's, and the colours are filled in. */
export function timeChart(page, { height, series, ...options }) {
  const element = h("div.chart");
  const coloured = series.map((each, index) => {
    const stroke = PALETTE[index % PALETTE.length];
    return {
      stroke,
      fill: `${stroke}${each.paths ? "bb" : "18"}`,
      points: { show: false },
      ...each,
    };
  });
  const plot = new uPlot(
    {
      width: 300,
      height,
      series: [{ label: "time", value: "{HH}:{mm}:{ss}" }, ...coloured],
      axes: [
        { ...AXIS, values: TICKS, space: 90, size: 40 },
        { ...AXIS, size: 56 },
      ],
      scales: { y: { range: (_, low, high) => [0, (high || 1) * 1.1] } },
      ...options,
    },
    [[], ...series.map(() => [])],
    element,
  );
  const resizing = new ResizeObserver(() => plot.setSize({ width: element.clientWidth, height }));
  resizing.observe(element);
  page.signal.addEventListener("abort", () => {
    resizing.disconnect();
    plot.destroy();
  });
  return Object.assign(element, { plot });
}

export const bars = uPlot.paths.bars({ size: [0.9, 40], align: 1 });

/** Tints a span of a chart's time, given in microseconds. */
export function shade(plot, since, until) {
  const { left, top, width, height } = plot.bbox;
  const at = (micros) =>
    Math.min(Math.max(plot.valToPos(micros / 1e6, "x", true), left), left + width);
  plot.ctx.save();
  plot.ctx.fillStyle = "#e2603f2e";
  plot.ctx.fillRect(at(since), top, at(until) - at(since), height);
  plot.ctx.restore();
}
