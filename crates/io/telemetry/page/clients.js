// The table of the clients with the most late bytes.

import { cell, element, keyed, show } from "./dom.js";
import { bytes, count, share } from "./format.js";
import { askedBlocks } from "./traffic.js";

function row({ process, tenant, version, key_space: keySpace, recent, recent_ms: ms }, index) {
  const seconds = Math.max(1, ms / 1000);
  const names = [process?.host, process?.pid, tenant, version, keySpace];
  const figures = [
    `${bytes((recent.local_bytes + recent.peer_bytes + recent.node_bytes) / seconds)}/s`,
    `${bytes(Math.max(0, recent.found_bytes - recent.on_time_bytes) / seconds)}/s`,
    share(recent.on_time_bytes, recent.found_bytes),
    share(recent.loaded_blocks, askedBlocks(recent)),
    `${count(recent.saved_blocks / seconds)}/s`,
  ];
  const cells = [...names.map((text) => cell("label", text ?? "–")), ...figures.map((text) => cell("number", text))];
  return keyed(String(index), element("tr", "", ...cells));
}

export function drawClients({ clients = [], client_count: all = 0 }) {
  show("clients", ...clients.map(row));
  show("client-counts", `${count(all)} connected`, all > clients.length ? ". `kvkeep clients --all` lists them all" : "");
}
