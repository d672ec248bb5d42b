// The table of why blocks missed, and of what more disks would buy.

import { cell, element, keyed, show } from "./dom.js";
import { age, share, sum } from "./format.js";
import { askedBlocks } from "./traffic.js";

// In the order of index.html's columns.
const CAUSES = ["never_saved", "evicted", "declined", "hidden", "removed", "expired", "lost"];

function row({ id, name, misses, outcomes }) {
  const sampled = sum(CAUSES, (cause) => misses[cause] ?? 0);
  const lost = outcomes.missed_blocks + outcomes.failed_blocks;
  const absent = Math.max(0, outcomes.missed_blocks - outcomes.unanswered_blocks);
  const avoided = sampled ? (absent * misses.avoidable) / sampled : 0;
  const figures = [
    ...CAUSES.map((cause) => (absent ? share(absent * (misses[cause] ?? 0), lost * sampled) : share(0, lost))),
    share(outcomes.failed_blocks, lost),
    share(outcomes.unanswered_blocks, lost),
    misses.evictions ? age(misses.unread_ms / misses.evictions) : "–",
    share(outcomes.loaded_blocks, askedBlocks(outcomes)),
    share(outcomes.loaded_blocks + avoided, askedBlocks(outcomes)),
  ];
  return keyed(id, element("tr", "", cell("label", name), ...figures.map((text) => cell("number", text))));
}

export function drawMisses(tenants) {
  show("misses", ...tenants.map(row));
}
