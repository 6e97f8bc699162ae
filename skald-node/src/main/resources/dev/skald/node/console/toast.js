// The notice that reports an action's outcome.

let timer;

export function toast(text) {
  const node = document.getElementById("toast");
  node.textContent = text;
  node.hidden = false;
  clearTimeout(timer);
  timer = setTimeout(() => (node.hidden = true), Math.max(6000, 80 * text.length));
}
