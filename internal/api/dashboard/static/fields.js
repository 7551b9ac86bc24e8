// Errors beside the form field that they concern.

import { createElement } from "./dom.js";

/** A value that the form cannot accept. */
export class FieldError extends Error {
  /** @param {HTMLElement} control @param {string} message */
  constructor(control, message) {
    super(message);
    this.control = control;
  }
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
