// The tiles of traffic, and their charts, which are drawn from the differences between the primary's answers.

import { byId, drawPath, show } from "./dom.js";
import { count, share, sum } from "./format.js";

// index.html names both.
const FIGURE_MS = 10_000;
const CHART_MS = 120_000;
// Each client reports every 2 s.
const SMOOTHING_MS = 4000;

let steps = []; // what happened between one answer and the next; `seconds` is missing where there is a gap
let previous = null;

export const askedBlocks = (outcomes) => outcomes.loaded_blocks + outcomes.failed_blocks + outcomes.missed_blocks;

const reigns = ({ epoch, groups }) => String(groups?.map((group) => [group.state, group.epoch, group.primary]) ?? epoch);

// Totals are each master's own, so only two answers from one reign can be subtracted.
function record(view) {
  if (view === previous) return;
  const step = { at: view?.at ?? performance.now() };
  if (view && previous && reigns(previous.status) === reigns(view.status)) {
    const [now, then] = [view.status.totals, previous.status.totals];
    const grown = Object.entries(view.status.outcomes).map(([name, total]) => [name, total - previous.status.outcomes[name]]);
    const got = Object.fromEntries(grown);
    Object.assign(step, got, {
      seconds: (view.at - previous.at) / 1000,
      asked: askedBlocks(got),
      latency: now.lookup_micros.map((total, bucket) => total - then.lookup_micros[bucket]),
    });
  }
  previous = view;
  steps = [...steps.filter(({ at }) => at > step.at - CHART_MS), step];
}

// Bucket i counts latencies from 2^i up to 2^(i+1) microseconds.
function percentile(recent, fraction) {
  const buckets = recent[0].latency.map((_, bucket) => sum(recent, (step) => step.latency[bucket]));
  let rank = sum(buckets) * fraction;
  for (const [bucket, size] of buckets.entries()) {
    if (size > 0 && rank <= size) return (2 ** bucket * (1 + rank / size)) / 1000;
    rank -= size;
  }
  return NaN;
}

function drawChart(id, measure, top = 0) {
  const now = performance.now();
  const smoothed = (end) => steps.filter(({ at, seconds }) => seconds && at <= end && at > end - SMOOTHING_MS);
  const values = steps.map((step) => (step.seconds ? measure(smoothed(step.at)) : NaN));
  const scale = Math.max(top, ...values.filter(Number.isFinite)) || 1;
  const start = Math.max(now - CHART_MS, 0);
  const place = (value, index) => `${Math.round(steps[index].at - start)} ${97 - (94 * value) / scale}`;
  const point = (value, index) =>
    Number.isFinite(value) ? `${Number.isFinite(values[index - 1]) ? "L" : "M"}${place(value, index)}` : "";
  drawPath(Math.max(now - start, FIGURE_MS), values.map(point).join(""), byId(`${id}-chart`));
}

function drawLatency() {
  // A browser wakes a hidden tab seldom, and a step longer than the window says nothing about the window.
  const recent = steps.filter(({ at, seconds }) => previous && at - 1000 * seconds >= performance.now() - FIGURE_MS);
  const ms = (value) => value.toFixed(value < 0.1 ? 3 : value < 10 ? 2 : 0);
  const figures = recent.length ? [0.5, 0.99].map((fraction) => percentile(recent, fraction)) : [NaN];
  show("latency", figures.every(Number.isFinite) ? `${figures.map(ms).join(" / ")} ms` : "–");
}

// `got` is what clients reported over those seconds.
function drawFigures(got, seconds) {
  show("on-time", got ? share(got.on_time_bytes, got.found_bytes) : "–");
  show("hit-rate", got ? share(got.loaded_blocks, askedBlocks(got)) : "–");
  show("lookups", got ? count(askedBlocks(got) / seconds) : "–");
  show("puts", got ? count(got.saved_blocks / seconds) : "–");
}

function drawDetails(got) {
  const loaded = got.local_bytes + got.peer_bytes + got.node_bytes;
  const offered = got.saved_blocks + got.declined_blocks + got.unsaved_blocks + (got.existing_blocks ?? 0);
  const shares = (whole, parts) => (whole ? parts.map(([part, what]) => `${share(part, whole)} ${what}`).join(", ") : "");
  show("on-time-detail", shares(loaded, [[got.local_bytes, "local"], [got.peer_bytes, "from peers"], [got.node_bytes, "from nodes"]]));
  show("hit-rate-detail", shares(askedBlocks(got), [[got.failed_blocks, "found and not loaded"]]));
  show("puts-detail", shares(offered, [[got.declined_blocks, "declined"], [got.unsaved_blocks, "failed"], [got.existing_blocks ?? 0, "stored already"]]));
}

// `view` is the primary's latest answer, or null while there is none or the cache is down.
export function drawTraffic(view) {
  record(view);
  const ratio = (above, below) => (recent) => sum(recent, (step) => step[above]) / sum(recent, (step) => step[below]);
  drawChart("on-time", ratio("on_time_bytes", "found_bytes"), 1);
  drawChart("hit-rate", ratio("loaded_blocks", "asked"), 1);
  drawChart("lookups", ratio("asked", "seconds"));
  drawChart("puts", ratio("saved_blocks", "seconds"));
  drawChart("latency", (recent) => percentile(recent, 0.99));
  // Earlier reports went to the last primary.
  const reign = 1 + (view?.status.takeover?.seconds_ago ?? Infinity);
  drawFigures(view?.status.recent, Math.min(reign, Math.max(1, view?.status.recent_ms / 1000)));
  drawDetails(view?.status.recent ?? {});
  drawLatency();
}
