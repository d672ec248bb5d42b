// The table of tenants, which sorts by any column.

import { cell, cut, element, keyed, show } from "./dom.js";
import { bytes, share, sum } from "./format.js";
import { drawMisses } from "./misses.js";
import { sortable } from "./sorting.js";
import { askedBlocks } from "./traffic.js";

export const label = (tenant) => tenant.name ?? tenant.id;
export const compression = ({ used, uncompressed }) => (used ? `${(uncompressed / used).toFixed(2)}×` : "–");

let redraw = () => {};
const chosen = sortable("tenants", ({ columns }, column) => [columns[column].value], () => redraw());

// In the order of index.html's columns. A figure that is not known sorts below all others.
function columnsOf(tenant, capacity) {
  const { used, quota, outcomes } = tenant;
  const part = (some, all, text = share(some, all)) => ({ value: all ? some / all : -1, text });
  return {
    name: { value: label(tenant), text: label(tenant) },
    used: part(used, 1, bytes(used)),
    quota: part(used, quota, quota === null ? "none" : `${share(used, quota)} of ${bytes(quota)}`),
    compression: part(tenant.uncompressed, used, compression(tenant)),
    hits: part(outcomes.loaded_blocks, askedBlocks(outcomes)),
    onTime: part(outcomes.on_time_bytes, outcomes.found_bytes),
    share: part(used, capacity),
  };
}

function row({ tenant, columns }) {
  const cells = Object.values(columns).map(({ text }, index) => cell(index ? "number" : "label", text));
  return keyed(tenant.id, element("tr", "", ...cells));
}

export function drawTenants(status) {
  redraw = () => drawTenants(status);
  const capacity = sum(status.namespaces, (disk) => (disk.departed ? 0 : disk.capacity));
  const rows = status.tenants.map((tenant) => ({ tenant, columns: columnsOf(tenant, capacity) }));
  const shown = cut("tenants", rows.sort((a, b) => chosen(a, b) || b.tenant.used - a.tenant.used));
  shown.sort((a, b) => chosen(a, b) || label(a.tenant).localeCompare(label(b.tenant)));
  show("tenants", ...shown.map(row));
  drawMisses([
    { id: "since", name: "All, since the primary's start", ...status },
    { id: "all", name: "All tenants", ...status.last_minute },
    ...shown.map(({ tenant }) => ({ id: tenant.id, name: label(tenant), ...tenant.last_minute })),
  ]);
}
