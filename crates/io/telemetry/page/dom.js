// Drawing. Whatever comes from the cluster goes in as text, never as markup.
// A redraw touches only the nodes that differ, so selected text stays selected and a screen reader hears only changes.

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

export const badges = (names) => names.flatMap((name) => [element("span", `badge ${name}`, name), " "]);
export const cell = (className, ...children) => element("td", className, ...children);

// A keyed element keeps its nodes when others come, go or move around it.
export function keyed(key, made) {
  made.dataset.key = key;
  return made;
}

export function drawPath(width, outline, svg = document.createElementNS("http://www.w3.org/2000/svg", "svg")) {
  const path = document.createElementNS(svg.namespaceURI, "path");
  path.setAttribute("d", outline);
  svg.setAttribute("viewBox", `0 0 ${width} 100`);
  svg.setAttribute("preserveAspectRatio", "none");
  svg.replaceChildren(path);
  return svg;
}

export function show(id, ...children) {
  patchChildren(byId(id), element("div", "", ...children));
}

const MAX_ROWS = 1000;
const opened = new Set();

// The first of a long list, until the button that this puts in `#ID-more` has been pressed.
export function cut(id, items, most = MAX_ROWS) {
  const button = byId(`${id}-more`);
  button.hidden = items.length <= most;
  button.onclick = () => opened.delete(id) || opened.add(id);
  show(button.id, opened.has(id) ? "Show fewer" : `Show ${(items.length - most).toLocaleString("en")} more`);
  return opened.has(id) ? items : items.slice(0, most);
}

function patchChildren(shown, wanted) {
  const identify = (node, index) => `${node.nodeName} ${node.dataset?.key ?? index}`;
  const earlier = new Map([...shown.childNodes].map((node, index) => [identify(node, index), node]));
  const nodes = [...wanted.childNodes].map((node, index) => patch(earlier.get(identify(node, index)), node));
  const kept = new Set(nodes);
  for (const node of [...shown.childNodes]) if (!kept.has(node)) node.remove();
  let next = shown.firstChild;
  for (const node of nodes) {
    if (node === next) next = next.nextSibling;
    else shown.insertBefore(node, next);
  }
}

function patch(shown, wanted) {
  if (!shown) return wanted;
  if (shown.isEqualNode(wanted)) return shown;
  if (shown.nodeType === Node.TEXT_NODE) return Object.assign(shown, { data: wanted.data });
  for (const { name, value } of wanted.attributes) shown.setAttribute(name, value);
  patchChildren(shown, wanted);
  return shown;
}
