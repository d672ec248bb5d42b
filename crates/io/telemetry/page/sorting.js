// Tables that sort by the heading that was clicked.

import { byId } from "./dom.js";

export function compare(first, second) {
  for (const [index, value] of first.entries()) {
    const difference = typeof value === "string" ? value.localeCompare(second[index]) : value - second[index];
    if (difference) return difference;
  }
  return 0;
}

// Gives a comparison of two rows of that table's body, by `keyOf(row, column)`. All are equal until a heading is clicked.
export function sortable(id, keyOf, redraw) {
  let order = null;
  const headings = byId(id).closest("table").querySelectorAll("th[data-column]");
  for (const heading of headings) {
    heading.querySelector("button").addEventListener("click", () => {
      const { column } = heading.dataset;
      // Numbers start with the largest, and text with A.
      const firstDirection = heading.classList.contains("number") ? -1 : 1;
      order = { column, direction: order?.column === column ? -order.direction : firstDirection };
      for (const other of headings) other.removeAttribute("aria-sort");
      heading.setAttribute("aria-sort", order.direction > 0 ? "ascending" : "descending");
      redraw();
    });
  }
  return (a, b) => (order ? order.direction * compare(keyOf(a, order.column), keyOf(b, order.column)) : 0);
}
