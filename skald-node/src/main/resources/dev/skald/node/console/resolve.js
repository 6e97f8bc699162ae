// The dialog in which an operator records the true outcome of an outside call.

import { request } from "./api.js";
import { button, nameOf, show, toast } from "./dom.js";

const dialog = document.getElementById("resolve");
const form = dialog.querySelector("form");
const problem = dialog.querySelector(".problem");
form.elements.close.onclick = () => dialog.close();

const subjectOf = ({ type, key, call }) => `${type}/${key}/${call}`;
const showReason = ({ reason }) => show(document.getElementById("resolve-reason"), reason);

/** A call's attempts go on while its dialog is open, and its reason names each key that they use. */
export function resolveButton(row) {
  if (current?.subject === subjectOf(row)) showReason(row);
  return button("Resolve", subjectOf(row), () => ask(row));
}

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

function ask(row) {
  const { type, key, call } = row;
  const use = (current = { subject: subjectOf(row), inDoubt: false });
  const showing = () => current === use && dialog.open;
  const owner = nameOf(type, key);
  form.reset();
  form.elements.record.disabled = false;
  show(problem);
  show(document.getElementById("resolve-owner"), owner);
  show(document.getElementById("resolve-call"), call);
  showReason(row);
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
      const earlier = failure.status === 404
        ? ". It has been settled, so this or another answer may have been recorded."
        : use.inDoubt && !failure.unknown ? " Your earlier answer may have been recorded." : "";
      use.inDoubt ||= failure.unknown;
      if (showing()) show(problem, failure.message + earlier);
      else toast(`${owner}: ${failure.message}${earlier}`);
    } finally {
      if (current === use) form.elements.record.disabled = false;
    }
  };
}
