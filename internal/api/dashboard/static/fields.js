// Errors beside the form field that they concern.

import { createElement } from "./dom.js";
import { findInstants } from "./time.js";

/** A value that the form cannot accept. */
export class FieldError extends Error {
  /** @param {HTMLElement} control @param {string} message */
  constructor(control, message) {
    super(message);
    this.control = control;
  }
}

/** @param {HTMLInputElement} input Of type datetime-local. @param {string} zone @returns {string | undefined} Undefined if it is empty. Throws a FieldError. */
export function readInstant(input, zone) {
  // A half-filled input has an empty value too.
  if (!input.validity.valid) throw new FieldError(input, "Complete the date and the time, or clear them.");
  if (input.value === "") return undefined;
  const instants = findInstants(input.value, zone);
  if (instants.length === 0) throw new FieldError(input, `The clocks of ${zone} skip this time. Choose another.`);
  if (instants.length > 1) throw new FieldError(input, `This time occurs twice in ${zone}, when the clocks go back. Enter it in UTC.`);
  return new Date(instants[0]).toISOString();
}

const errorID = "field-error";

export function clearFieldError() {
  document.getElementById(errorID)?.remove();
  for (const control of document.querySelectorAll("[aria-invalid]")) {
    control.removeAttribute("aria-invalid");
    control.removeAttribute("aria-describedby");
  }
}

/** @param {HTMLElement} control Inside an element of class field. @param {string} message */
export function showFieldError(control, message) {
  clearFieldError();
  control.closest(".field")?.append(createElement("p", { id: errorID, role: "alert" }, message));
  control.setAttribute("aria-invalid", "true");
  control.setAttribute("aria-describedby", errorID);
  control.focus();
}

document.addEventListener("input", clearFieldError);
