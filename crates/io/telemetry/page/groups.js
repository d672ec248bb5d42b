// The table of groups. Only `kvkeep watch` asks them all, so a master's own page says that it shows one.

import { badges, byId, cell, element, keyed, show } from "./dom.js";
import { bytes, count, share } from "./format.js";

export const isSeveral = ({ groups }) => groups?.length > 1;

function row({ group, state, cluster, primary, epoch, objects, used, capacity, recent }) {
  const numbers = [epoch, count(objects), `${share(used, capacity)} of ${bytes(capacity)}`, count(recent.loaded_blocks), count(recent.saved_blocks)];
  const cells = [cell("number", group), cell("", ...badges([state])), cell("id", cluster), cell("label", primary ?? "–")];
  return keyed(String(group), element("tr", "", ...cells, ...numbers.map((text) => cell("number", primary ? text : "–"))));
}

export function drawGroups(status) {
  byId("groups-section").hidden = !isSeveral(status);
  show("groups", ...(isSeveral(status) ? status.groups.map(row) : []));
  const others = (status.noted_groups ?? []).filter(({ id, is_retired: isRetired }) => !isRetired && id.slice(0, 22) !== status.cluster?.slice(0, 22));
  byId("one-group").hidden = Boolean(status.groups) || !others.length;
}
