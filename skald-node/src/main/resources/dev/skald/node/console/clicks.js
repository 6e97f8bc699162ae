// One gesture does one thing, and only to the control that the operator aimed at.

import { toast } from "./toast.js";

/** Names the action's button or the row's link that `node` is part of, or gives null. */
function controlOf(node) {
  const control = node?.closest?.("button[data-subject], td a");
  return control ? `${control.textContent} ${control.dataset.subject ?? control.href}` : null;
}

/** Where the mouse last was, or null while the operator uses something else. */
let pointer = null;

/** The control that the operator brought under the pointer, or null. */
let aimedAt = null;

const underPointer = () => controlOf(document.elementFromPoint(pointer.x, pointer.y));

function swallow(event) {
  event.preventDefault();
  event.stopPropagation();
}

// A move within a control is no aim at it, since the control may have slid under a trembling hand.
addEventListener("pointermove", ({ target, pointerType, x, y }) => {
  if (!pointer || underPointer() !== controlOf(target)) aimedAt = controlOf(target);
  pointer = pointerType === "mouse" ? { x, y } : null;
});
addEventListener("pointerdown", ({ pointerType }) => pointerType === "mouse" || (pointer = null));

// A scroll by the wheel is the operator's own way of bringing a control under the pointer.
let wheeling = false;
addEventListener("wheel", () => (wheeling = true), { passive: true });
addEventListener("scroll", () => wheeling && pointer && (aimedAt = underPointer()), { capture: true });
addEventListener("scrollend", () => (wheeling = false), { capture: true });

addEventListener("click", (click) => {
  const target = /** @type {Element} */ (click.target);
  const control = controlOf(target);
  if (click.detail > 1 && target.closest("a, button, label, [type=radio]")) {
    swallow(click); // The first click may have put another control here.
  } else if (click.detail === 1 && pointer && control && control !== aimedAt) {
    swallow(click);
    aimedAt = control;
    toast("The page moved under the pointer, so nothing was done. Check the row, and click again.");
  }
}, { capture: true });

addEventListener("keydown", (key) => key.repeat && key.key === "Enter" && swallow(key), { capture: true });
