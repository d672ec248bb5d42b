// The table of disks, which sorts by any column and filters by any text of a disk's first five.

import { badges, byId, cell, cut, drawPath, element, keyed, show } from "./dom.js";
import { adjective, bytes, count, groupBy, percent, share } from "./format.js";
import { compare, sortable } from "./sorting.js";

const GAUGES = ["send", "receive", "read", "write"];

let redraw = () => {};
const chosen = sortable("namespaces", sortKey, () => redraw());

export const expected = (disks) => disks.filter((disk) => !disk.departed || disk.overdue);

// As in `status` and the metrics. A disk that some clients can't reach may serve all the others.
export const isServing = ({ state, silent }) => state === "open" && !silent;

export const stateOf = ({ state, silent }) => (silent && state !== "dormant" ? "silent" : state);

// Only the primary knows how a disk is. A disk that is open and in trouble gets no green badge.
function diskBadges(disk, bySubject) {
  const troubles = (bySubject.get(disk.id) ?? []).map(({ kind }) => adjective(kind));
  // A lost rack has one problem in place of its disks' own.
  return [...(troubles.length ? new Set(troubles) : [stateOf(disk)]), ...["draining", disk.overdue ? "overdue" : "departed"].filter((note) => disk[note])];
}

// A link or drive that has never had a queue has no known rate.
const fullness = ({ rate, moved }) => (rate ? Math.min(1, moved / rate) : 0);

function gaugeCell(gauge) {
  const full = gauge.rate ? [element("span", "quiet", ` ${percent(fullness(gauge), 0)}`)] : [];
  return cell("number", `${bytes(gauge.moved)}/s`, ...full);
}

function sortKey(disk, column) {
  if (GAUGES.includes(column)) return [fullness(disk.load[column]), disk.load[column].moved];
  if (column === "used") return [disk.used / disk.capacity];
  return [column === "state" ? disk.badges.join() : (disk[column] ?? "")];
}

function row(disk) {
  const bars = disk.occupancy.map((height, x) => `M${x} 100h0.9v${-height}h-0.9z`).join("");
  const cells = [
    cell("", ...badges(disk.badges)),
    cell("label", disk.host),
    cell("label", disk.rack ?? "–"),
    cell("label", disk.address),
    cell("id", disk.id),
    ...GAUGES.map((name) => gaugeCell(disk.load[name])),
    cell("number", disk.generation),
    cell("number", count(disk.objects)),
    cell("number", `${share(disk.used, disk.capacity)} of ${bytes(disk.capacity)}`),
    cell("wide", drawPath(64, bars)),
  ];
  return keyed(disk.id, element("tr", "", ...cells));
}

export function drawDisks(status, live) {
  redraw = () => drawDisks(status, live);
  const bySubject = groupBy(status.problems, "subject");
  const disks = status.namespaces.map((disk) => ({ ...disk, badges: live ? diskBadges(disk, bySubject) : ["unknown"] }));
  const wanted = byId("filter").value.trim().toLowerCase();
  const matching = disks.filter((disk) => [...disk.badges, disk.host, disk.rack, disk.address, disk.id].join(" ").toLowerCase().includes(wanted));
  const troubleFirst = (disk) => [!bySubject.has(disk.id), disk.departed && !disk.overdue, !disk.silent, disk.address];
  matching.sort((a, b) => chosen(a, b) || compare(troubleFirst(a), troubleFirst(b)));
  const shown = cut("namespaces", matching);
  show("namespaces", ...shown.map(row));

  const serving = disks.filter(isServing);
  const unreached = serving.filter(({ id }) => bySubject.get(id)?.some(({ kind }) => kind === "disk_unreachable"));
  const caveat = unreached.length ? `, but some clients can't reach ${count(unreached.length)}` : "";
  const counts = live ? `${count(serving.length)} of ${count(expected(disks).length)} serving${caveat}` : "";
  show("namespace-counts", counts, shown.length < disks.length ? ` (${count(shown.length)} shown)` : "");
}

byId("filter").addEventListener("input", () => redraw());
