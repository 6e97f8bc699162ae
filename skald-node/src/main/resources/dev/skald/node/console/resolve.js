// The dialog in which an operator records the true outcome of an outside call.

import { newIdempotencyKey, request } from "./api.js";
import { button, el, nameOf, show } from "./dom.js";
import { toast } from "./toast.js";

const dialog = /** @type {HTMLDialogElement} */ (document.getElementById("resolve"));
const form = dialog.querySelector("form");
/** @typedef {{ outcome: RadioNodeList, result: HTMLInputElement, attempt: HTMLInputElement, record: HTMLButtonElement, close: HTMLButtonElement }} Fields */
const fields = /** @type {HTMLFormControlsCollection & Fields} */ (form.elements);
const problem = dialog.querySelector(".problem");
const needs = document.getElementById("resolve-result");
const secondLook = document.getElementById("resolve-second-look");
fields.close.onclick = () => dialog.close();

const subjectOf = ({ type, key, call }) => `${type}/${key}/${call}`;
const showReason = ({ reason }) => show(document.getElementById("resolve-reason"), reason);

/** A call's attempts go on while its dialog is open, and its reason names each key that they use. */
export function resolveButton(row) {
  if (current?.subject === subjectOf(row)) showReason(row);
  return button("Resolve", subjectOf(row), () => ask(row));
}

const NOT_APPLIED = {
  notApplied: { applied: false },
  undone: { applied: false, undone: true },
  repeat: { applied: false, repeat: true },
  newKey: { applied: false, newKey: true },
};

const LOOK_AGAIN = "Nothing was recorded, since an attempt may have been applied after you looked. "
  + "The call is stopped: look the key up again, and then record what you find.";

/** The result is passed on as it was typed, so that a long number keeps its digits. */
function bodyOf(handOvers) {
  const outcome = fields.outcome.value;
  if (outcome !== "applied") {
    return JSON.stringify({ ...NOT_APPLIED[outcome], afterAttempt: typedAttempt(), handOvers });
  }
  const body = JSON.stringify({ applied: true, handOvers });
  if (needs.hidden) return body;
  try {
    JSON.parse(fields.result.value);
  } catch {
    throw new Error('The result must be JSON. A string needs its quotes, as in "ch_17".');
  }
  return `${body.slice(0, -1)},"result":${fields.result.value}}`;
}

/**
 * This number tells the node that the operator has looked since the call was stopped. So only the
 * operator may supply it: if the page did, any second press of Record would pass for a second look.
 */
function typedAttempt() {
  if (secondLook.hidden) return undefined;
  if (!/^\d{1,9}$/.test(fields.attempt.value)) throw new Error(LOOK_AGAIN);
  return Number(fields.attempt.value);
}

/** Empties the form, since what it holds was found before the call changed. `attempt` is a stopped call's last. */
function startOver(why, attempt = "") {
  form.reset();
  secondLook.hidden = !attempt;
  show(document.getElementById("resolve-attempt"), attempt);
  show(problem, why);
}

/** Shows only what the call's leader would accept, and its reasons for the rest. */
function offer({ choices = [], barred = [], result = null, action = "" }, note) {
  for (const radio of fields.outcome) {
    radio.disabled = radio.parentElement.hidden = !choices.includes(radio.value);
    radio.checked &&= !radio.disabled;
  }
  needs.hidden = !result;
  fields.result.placeholder = result ? JSON.stringify(result.example) : "";
  show(document.getElementById("resolve-needs"), result && [
    "Give what ", el("code", action), " would have returned: its ", el("code", result.type),
    " as JSON, in the form ", el("code", JSON.stringify(result.example)), ". That is not the service's whole answer, but what ",
    el("code", result.returnedBy ?? action), " takes from it, often the id of what was made. Any undo and later work will use it."]);
  const reasons = new Set(barred.map(({ reason }) => `${reason[0].toUpperCase()}${reason.slice(1)}.`));
  show(document.getElementById("resolve-barred"), [note, ...reasons].map((text) => text && el("p", text)));
}

/** The choices change while the dialog is open, as when a saga reaches its deadline. */
async function followChoices({ type, key, call }, use, showing) {
  let known = {};
  offer(known, "Asking what can be recorded…");
  while (showing()) {
    let note;
    try {
      known = await request("GET", ["admin", "calls", type, key, call]);
    } catch (failure) {
      note = failure.status === 404 ? "This call is no longer stalled." : failure.message;
      if (failure.status === 404) known = {};
    }
    if (!showing()) return;
    if (known.handOvers > use.handOvers) startOver("The call has gone on to another action. Look it up again before you record anything.");
    use.handOvers = known.handOvers ?? use.handOvers;
    offer(known, note);
    await new Promise((wake) => setTimeout(wake, 1000));
  }
}

/** The one use of the dialog that may still write in it. An answer can come after the next has begun. */
let current;

function ask(row) {
  const { type, key, call } = row;
  const use = (current = { subject: subjectOf(row), inDoubt: false, handOvers: undefined });
  const showing = () => current === use && dialog.open;
  const owner = nameOf(type, key);
  startOver("");
  fields.record.disabled = false;
  show(document.getElementById("resolve-owner"), row.step ? `Step ${row.step} of ${owner}` : owner);
  show(document.getElementById("resolve-call"), call);
  showReason(row);
  dialog.showModal();
  followChoices(row, use, showing);
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (!fields.outcome.value) return show(problem, "Choose what you found.");
    fields.record.disabled = true;
    try {
      await request("POST", ["admin", "resolve", type, key, call], {}, bodyOf(use.handOvers), newIdempotencyKey());
      toast(`Recorded the outcome for ${owner}.`);
      if (showing()) dialog.close();
    } catch (failure) {
      const earlier = failure.status === 404
        ? ". It has been settled, so this or another answer may have been recorded."
        : use.inDoubt && !failure.unknown ? " Your earlier answer may have been recorded." : "";
      use.inDoubt ||= failure.unknown;
      const stopped = failure.status === 409 && / --after-attempt (\d+)$/.exec(failure.message);
      if (!showing()) toast(`${owner}: ${failure.message}${earlier}`);
      else if (stopped) startOver(LOOK_AGAIN + earlier, stopped[1]);
      else show(problem, failure.message + earlier);
    } finally {
      if (current === use) fields.record.disabled = false;
    }
  };
}
