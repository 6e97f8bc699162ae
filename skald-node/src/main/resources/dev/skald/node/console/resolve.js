// The dialog in which an operator records the true outcome of an outside call.

import { request } from "./api.js";
import { button, show } from "./dom.js";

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

function ask({ type, key, call, reason }) {
  form.reset();
  show(problem);
  show(document.getElementById("resolve-owner"), `${type}/${key}`);
  show(document.getElementById("resolve-call"), call);
  show(document.getElementById("resolve-reason"), reason);
  dialog.showModal();
  return new Promise((done) => {
    dialog.onclose = () => done("");
    form.onsubmit = async (event) => {
      event.preventDefault();
      form.elements.record.disabled = true;
      try {
        const body = bodyOf(form.elements.outcome.value, form.elements.result.value);
        await request("POST", ["admin", "resolve", type, key, call], {}, body);
        done(`Recorded the outcome for ${type}/${key}.`);
        dialog.close();
      } catch (failure) {
        show(problem, failure.message);
      } finally {
        form.elements.record.disabled = false;
      }
    };
  });
}
