// Asks every master for its view and draws the primary's, so the page outlives the master that served it.

import { drawClients } from "./clients.js";
import { drawDisks, expected, isServing, stateOf } from "./disks.js";
import { badges, byId, cell, cut, element, keyed, show } from "./dom.js";
import { adjective, age, bytes, count, groupBy, share, sum } from "./format.js";
import { drawGroups, isSeveral } from "./groups.js";
import { compression, drawTenants, label } from "./tenants.js";
import { drawTraffic } from "./traffic.js";

const POLL_MS = 500;
const TIMEOUT_MS = 2000;
const MAX_PROBLEMS = 5;

const views = new Map([[location.origin, null]]); // by origin: the latest answer, or null
const asking = new Set();
let servedByWatch = false;
let serverIsGone = false;
let lastLive = null; // the last answer from a primary

async function ask(origin) {
  if (asking.has(origin)) return;
  asking.add(origin);
  let view = null;
  let refused = false;
  try {
    const response = await fetch(`${origin}/status.json`, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (response.ok) view = { ...(await response.json()), at: performance.now(), time: Date.now() };
  } catch (error) {
    refused = error instanceof TypeError;
  }
  asking.delete(origin);
  views.set(origin, view);
  if (origin === location.origin) serverIsGone = refused;
  // `kvkeep watch` names no master: it follows the primary itself.
  if (view?.master === null) servedByWatch = true;
  for (const { address } of view?.master ? view.status.masters : []) {
    if (!views.has(`http://${address}`)) views.set(`http://${address}`, null);
  }
}

const leads = ({ master, status }) => (master === null ? status.groups.some(({ primary }) => primary) : master === status.primary);

function bestView() {
  const rank = (a, b) => b.status.epoch - a.status.epoch || leads(b) - leads(a) || b.status.position - a.status.position;
  return [...views.values()].filter(Boolean).sort(rank)[0];
}

// What a disk that does not serve holds is of no use, and neither is its free room.
function drawContents(status) {
  const total = (field, isCounted) => sum(status.namespaces.filter(isCounted), (disk) => disk[field]);
  const [copies, used, capacity] = ["objects", "used", "capacity"].map((field) => total(field, isServing));
  const [hiddenCopies, hidden] = ["objects", "used"].map((field) => total(field, (disk) => !isServing(disk)));
  show("objects", count(copies));
  show("objects-detail", hiddenCopies ? `${count(hiddenCopies)} more are hidden` : `of ${count(status.objects)} objects`);
  show("saturated", status.saturated.map(({ what, full, of }) => `${count(full)} of ${count(of)} ${what}`).join(", ") || "Nothing");
  show("fullness", share(used, capacity));
  show("fullness-detail", `${bytes(used)} of ${bytes(capacity)}`, hidden ? `. ${bytes(hidden)} more is hidden` : "");
  show("compression", compression(status));
  show("compression-detail", `${bytes(status.uncompressed)} in ${bytes(status.used)} of disk`);
}

function drawKeySpaces(status) {
  const keySpaceRow = ({ tenant, model, id, workers, recent, of_model: ofModel, used }) => {
    const numbers = [count(workers), share(recent.found, recent.found + recent.missed), ofModel > 1 ? `${count(ofModel)}, split` : ofModel || "–", bytes(used ?? 0)];
    const cells = [...[tenant, model, id].map((text) => cell("label", text)), ...numbers.map((text) => cell("number", text))];
    return keyed(JSON.stringify([tenant, model, id]), element("tr", "", ...cells));
  };
  const keySpaces = status.tenants.flatMap((tenant) => tenant.key_spaces.map((it) => ({ ...it, tenant: label(tenant) })));
  show("key-spaces", ...cut("key-spaces", keySpaces.toSorted((a, b) => b.of_model - a.of_model)).map(keySpaceRow));
}

// A master that is not the primary may be wrong about the others, so then each has only its own word, or none.
function drawMasters(status, live) {
  const { masters, epoch } = status;
  const ownWord = (address) => {
    const role = views.get(`http://${address}`)?.status.masters.find((own) => own.address === address)?.role;
    return role ?? (servedByWatch ? "unknown" : "unreachable");
  };
  const item = ({ address, role, voter, version, busy, group }) => {
    const load = element("span", "busy", live && busy ? `${busy.part} ${busy.percent}% busy ` : "");
    const notes = [voter ? "" : "no vote ", load, element("span", "quiet", version ?? "")];
    return keyed(address, element("li", "", isSeveral(status) ? `Group ${group}: ` : "", address, " ", ...badges([live ? role : ownWord(address)]), ...notes));
  };
  show("masters", ...masters.map(item));
  show("epoch", isSeveral(status) ? "" : `epoch ${epoch}`);
}

// One full link among idle ones calls for more time or copies, and all of them full for more nodes.
function bottleneck(saturated) {
  const kinds = saturated.map(({ what, full, of }) => `${full === of ? "all" : "some"} ${what}`);
  return kinds.length ? `${kinds.join(" and ")} are full` : "no master, link or drive is full";
}

// Counted from the disks, since a lost rack has one problem for all of its own.
function disksOut(disks) {
  const out = disks.filter((disk) => !isServing(disk));
  const states = [...new Set(out.map(stateOf))];
  const [nodesOut, nodes] = [out, disks].map((some) => groupBy(some, "address").size);
  const where = nodes < disks.length ? `, on ${count(nodesOut)} of ${count(nodes)} nodes` : "";
  const what = `${out.length === 1 ? "is" : "are"} ${states.length === 1 ? states[0] : "not serving"}`;
  return out.length ? [`${count(out.length)} of ${count(disks.length)} disks ${what}${where}`] : [];
}

const isDown = (status) => status.is_down || !status.namespaces.some(isServing);

// It holds no figure that changes while the cluster's state does not, since each change is read aloud.
function health(status) {
  const { primary, problems, namespaces, saturated, groups } = status;
  const leaders = isSeveral(status) ? `${groups.filter(({ state }) => state === "serving").length} groups serve` : `Primary ${primary}`;
  if (!problems.length && !isDown(status)) return ["healthy", `Healthy. ${leaders}`];
  const others = problems.filter(({ kind }) => !/^disk_(silent|dormant|quarantined)$/.test(kind));
  const reasons = [...groupBy(others, "kind")].map(([kind, ofKind]) => {
    const { length, 0: first } = ofKind;
    const state = `${length === 1 ? "is" : "are"} ${adjective(kind)}`;
    if (kind.startsWith("disk_")) return `${count(length)} of ${count(expected(namespaces).length)} disks ${state}`;
    if (/^master_(unreachable|recovering|saturated)$/.test(kind)) return `${length === 1 ? `master ${first.subject}` : `${length} masters`} ${state}`;
    if (kind === "group_down") return `${length === 1 ? `group ${first.subject}` : `${length} groups`} ${length === 1 ? "is" : "are"} down`;
    if (kind === "rack_lost") {
      const racks = [...groupBy(ofKind, "subject").keys()];
      return racks.length > MAX_PROBLEMS ? `${racks.length} racks lost` : `${racks.length === 1 ? "rack" : "racks"} lost: ${racks.join(", ")}`;
    }
    if (kind === "no_failover") return "no master to spare";
    if (kind === "late_loads") return `loads are late, and ${bottleneck(saturated)}`;
    return kind.replaceAll("_", " ");
  });
  const leader = problems.some(({ kind }) => /^master_|^no_failover$/.test(kind)) ? `. ${leaders}` : "";
  const text = `${[...disksOut(expected(namespaces)), ...reasons].join("; ") || "the primary can't serve yet"}${leader}`;
  return isDown(status) ? ["down", `Down: ${text}`] : ["degraded", `Degraded: ${text}`];
}

function headline(view) {
  if (!view && servedByWatch && serverIsGone) return ["unknown", "kvkeep watch has ended. Start it again to see the cluster"];
  if (!view) return ["down", "Down: no master answers"];
  const { primary, waiting_for: awaited } = view.status;
  if (leads(view)) return health(view.status);
  if (primary) return ["unknown", `No answer from the primary, ${primary}`];
  return ["down", `Down: No primary${awaited.length ? `. Waiting for ${awaited.join(", ")}` : ""}`];
}

function describeTakeover({ primary, takeover }) {
  const next = takeover.has_successor ? "another master will take over" : "the cache stops until a master returns";
  return `${primary} took over from ${takeover.from} ${age(1000 * takeover.seconds_ago)} ago, and is serving. If it fails too, ${next}.`;
}

function drawHeader(view, live) {
  const [tone, text] = headline(view);
  if (byId("headline").textContent !== text) {
    Object.assign(byId("headline"), { className: `badge ${tone}`, textContent: text });
    document.title = `kvkeep: ${text}`;
  }
  const problems = view?.status.problems.map(({ message }) => message) ?? [];
  show("problems", ...cut("problems", problems, MAX_PROBLEMS).map((message) => element("li", "", message)));
  const tookOver = Boolean(live && view.status.takeover && !isDown(view.status));
  byId("takeover").hidden = !tookOver;
  show("takeover", tookOver ? describeTakeover(view.status) : "");
  byId("stale").hidden = live;
  const how = lastLive ? `they are ${age(Date.now() - lastLive.time)} old` : "no primary has confirmed them";
  show("stale", live ? "" : `These figures are stale: ${how}.`);
}

let shown = null;

function draw() {
  const view = bestView();
  const live = Boolean(view && leads(view));
  if (live) lastLive = view;
  shown = lastLive ?? view ?? shown;
  drawHeader(view, live);
  document.querySelector("main").classList.toggle("stale", !live);
  drawTraffic(live && !isDown(view.status) ? view : null);
  if (!shown) return;
  drawContents(shown.status);
  drawGroups((view ?? shown).status);
  drawTenants(shown.status);
  drawKeySpaces(shown.status);
  drawClients(shown.status);
  show("advice", shown.status.advice ?? "");
  drawMasters((view ?? shown).status, live);
  drawDisks(shown.status, live);
}

// A standby's page has nothing true to say until the primary that it names has had a chance to answer.
await ask(location.origin);
const first = bestView();
if (first?.status.primary && !leads(first)) await ask(`http://${first.status.primary}`);
draw();
setInterval(() => {
  draw();
  for (const origin of views.keys()) ask(origin);
}, POLL_MS);
