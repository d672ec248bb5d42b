// The table of why blocks missed, and of what more disks would buy.

import { cell, element, keyed, show } from "./dom.js";
import { age, share, sum } from "./format.js";
import { askedBlocks } from "./traffic.js";

// In the order of index.html's columns.
const CAUSES = ["never_saved", "evicted", "declined", "hidden", "removed"];

function row({ id, name, misses, outcomes }) {
  const missed = sum(CAUSES, (cause) => misses[cause]);
  const avoided = missed ? (outcomes.missed_blocks * misses.avoidable) / missed : 0;
  const figures = [
    ...CAUSES.map((cause) => share(misses[cause], missed)),
    misses.evictions ? age(misses.unread_ms / misses.evictions) : "–",
    share(outcomes.loaded_blocks, askedBlocks(outcomes)),
    share(outcomes.loaded_blocks + avoided, askedBlocks(outcomes)),
  ];
  return keyed(id, element("tr", "", cell("label", name ?? id), ...figures.map((text) => cell("number", text))));
}

export function drawMisses(tenants) {
  show("misses", ...tenants.map(row));
}
