// The dialog in which an operator records the true outcome of an outside call.

import { request } from "./api.js";
import { button, nameOf, show, toast } from "./dom.js";

const dialog = document.getElementById("resolve");
const form = dialog.querySelector("form");
const problem = dialog.querySelector(".problem");
form.elements.close.onclick = () => dialog.close();

export const resolveButton = (row) =>
  button("Resolve", `${row.type}/${row.key}/${row.call}`, () => ask(row));

/** The result is passed on as it was typed, so that a long number keeps its digits. */
function bodyOf(outcome, result) {
  if (outcome !== "applied") return JSON.stringify({ applied: false, repeat: outcome === "repeat" || undefined });
  if (!result.trim()) return '{"applied":true}';
  try {
    JSON.parse(result);
  } catch {
    throw new Error('The result must be JSON. A string needs its quotes, as in "ch_17".');
  }
  return `{"applied":true,"result":${result}}`;
}

/** The one use of the dialog that may still write in it. An answer can come after the next has begun. */
let current;

function ask({ type, key, call, reason }) {
  const use = (current = { inDoubt: false });
  const showing = () => current === use && dialog.open;
  const owner = nameOf(type, key);
  form.reset();
  form.elements.record.disabled = false;
  show(problem);
  show(document.getElementById("resolve-owner"), owner);
  show(document.getElementById("resolve-call"), call);
  show(document.getElementById("resolve-reason"), reason);
  dialog.showModal();
  form.onsubmit = async (event) => {
    event.preventDefault();
    form.elements.record.disabled = true;
    try {
      const body = bodyOf(form.elements.outcome.value, form.elements.result.value);
      await request("POST", ["admin", "resolve", type, key, call], {}, body);
      toast(`Recorded the outcome for ${owner}.`);
      if (showing()) dialog.close();
    } catch (failure) {
      const earlier = use.inDoubt && !failure.unknown ? " Your earlier answer may have been recorded." : "";
      use.inDoubt ||= failure.unknown;
      if (showing()) show(problem, failure.message + earlier);
      else toast(`${owner}: ${failure.message}${earlier}`);
    } finally {
      if (current === use) form.elements.record.disabled = false;
    }
  };
}
