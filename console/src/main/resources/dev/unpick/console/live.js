// The rate and latency of live writes, since the page was opened.

import { get } from "./api.js";
import { timeChart } from "./charts.js";
import { card, h, put } from "./dom.js";
import { count, sum } from "./format.js";

const SECONDS = 180;

export const millis = (number) => `${(+number).toFixed(number < 10 ? 1 : 0)} ms`;

/** `onStatus` also gets each status that is fetched. */
export function liveTraffic(page, onStatus) {
  const [rate, latency] = [h("div.figure"), h("div.figure")];
  const options = { height: 130, legend: { show: false }, cursor: { show: false } };
  const rateChart = timeChart(page, { ...options, series: [{ width: 1.5 }] });
  const latencyChart = timeChart(page, { ...options, series: [{ width: 1.5 }, { width: 1.5 }] });
  const samples = [];
  page.every(1000, async () => {
    const status = await get("status");
    const traffic = status.nodes
      .map((node) => node.traffic)
      .filter((each) => each?.writesPerSecond > 0);
    // Percentiles cannot be added up, so the slowest node stands for the cluster.
    const slowest = (name) =>
      traffic.length > 0 ? Math.max(...traffic.map((each) => each[name])) : null;
    const now = {
      time: Date.now() / 1000,
      rate: sum(traffic, (each) => each.writesPerSecond),
      p50: slowest("p50Millis"),
      p99: slowest("p99Millis"),
    };
    if (samples.push(now) > SECONDS) samples.shift();
    put(rate, h("strong", {}, count(now.rate)), " writes a second");
    put(
      latency,
      now.p99 === null
        ? "No writes to time"
        : [h("strong", {}, millis(now.p99)), ` p99, ${millis(now.p50)} p50, slowest node`],
    );
    for (const [{ plot }, names] of [
      [rateChart, ["time", "rate"]],
      [latencyChart, ["time", "p99", "p50"]],
    ]) {
      plot.setData(
        names.map((name) => samples.map((sample) => sample[name])),
        false,
      );
      plot.setScale("x", { min: Math.min(samples[0].time, now.time - 30), max: now.time });
    }
    onStatus?.(status);
  });
  return card(
    "Live traffic",
    h("div.pair", {}, h("div", {}, rate, rateChart), h("div", {}, latency, latencyChart)),
  );
}
