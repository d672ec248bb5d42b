// Figures and names as text.

export const count = (value) => Math.round(value).toLocaleString("en");
export const percent = (share, digits = 1) => `${(100 * share).toFixed(digits)}%`;
export const share = (part, whole) => (whole ? percent(part / whole) : "–");
export const sum = (items, value = (item) => item) => items.reduce((total, item) => total + value(item), 0);
// As an adjective: `disk_read_only` is "read-only".
export const adjective = (kind) => kind.replace(/^(disk|master)_/, "").replaceAll("_", "-");

export function bytes(value) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(value, 1)) / 10));
  return `${(value / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export function age(ms) {
  const [length, unit] = [[3600, "h"], [60, "min"]].find(([seconds]) => ms >= 2000 * seconds) ?? [1, "s"];
  return `${Math.floor(ms / 1000 / length)} ${unit}`;
}

export function groupBy(items, name) {
  const groups = new Map();
  for (const item of items) (groups.get(item[name]) ?? groups.set(item[name], []).get(item[name])).push(item);
  return groups;
}
