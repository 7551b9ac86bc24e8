// The dialog in which a rule is entered, reviewed and then saved or lifted.

import { describeError, hasStatus, Problem } from "./api.js";
import { cloneTemplate, createCallout, createElement, getElement } from "./dom.js";
import { clearFieldError, FieldError, showFieldError } from "./fields.js";
import { RuleForm } from "./rule_form.js";
import { describeLift } from "./rule_loosening.js";
import { createControlWarning, createLiftWarnings, createPreview, createReplacementNotes, createRuleSummary } from "./rule_review.js";
import { getNextBoundary } from "./rule_timing.js";
import { createWrite, describeRefusal, isDuplicateID, isRefusal, isRetrying, previewWrite, submitWrite } from "./rule_writes.js";

/** After this time other vehicles may be plugged in, so a review is repeated before it is confirmed. */
const reviewMaxAgeMs = 60_000;
const expiredMessage = "Nothing has been changed yet. The review was out of date; check this new one, and confirm again.";

/**
 * @typedef {object} Review
 * @property {Write} write
 * @property {number} expiresAt In Unix ms.
 * @property {RuleForm} [form] Undefined for a lift.
 * @property {() => Promise<void>} repeatReview
 */

const dialog = getElement("#rule-dialog", HTMLDialogElement);

/** Whether a save or a lift is in flight. The dialog stays open for its answer. */
let isSubmitting = false;

export function closeRuleDialog() {
  dialog.close();
}

/** @param {string} title @param {HTMLElement} step */
function showStep(title, step) {
  getElement("#dialog-title", HTMLElement).textContent = title;
  getElement("#dialog-step", HTMLElement).replaceChildren(step);
  if (!dialog.open) dialog.showModal();
  dialog.scrollTo(0, 0);
}

/** @param {HTMLElement} step @param {Severity} severity @param {string} message */
function showMessage(step, severity, message) {
  Object.assign(getElement(".message", HTMLElement, step), { className: `message ${severity}`, textContent: message });
}

/** @param {HTMLElement} step @returns {boolean} False once the user has cancelled or left step. */
function isShown(step) {
  return dialog.open && step.isConnected;
}

/** @param {RuleForm} form @param {Write} write @param {unknown} error */
function showRefusal(form, write, error) {
  const field = error instanceof Problem ? error.field : "";
  const control = form.findControl(isDuplicateID(write, error) ? "id" : field);
  if (control) showFieldError(control, describeRefusal(write, error));
  else showMessage(form.element, "critical", describeRefusal(write, error));
}

/**
 * A preview needs every controller concerned, but a cap must be savable without them.
 * @param {Write} write @param {Partial<Rule>} saved What an edit replaces.
 * @returns {Promise<{content: Content[], expiresAt: number}>} Rejects if the write would be refused.
 */
async function loadPreview(write, saved = {}) {
  const now = Date.now();
  try {
    const preview = await previewWrite(write);
    // A browser whose clock is ahead must still be able to confirm.
    const boundaries = (preview.schedules ?? []).map(getNextBoundary).filter((instant) => instant > now);
    return { content: createPreview(write, preview), expiresAt: Math.min(now + reviewMaxAgeMs, ...boundaries) };
  } catch (error) {
    if (isRefusal(error)) throw error;
    const reason = hasStatus(error, 503) ? "A controller or the store does not answer." : describeError(error);
    const lift = describeLift(saved, write.rule);
    const warning = createCallout("warning", createElement("strong", {}, "It is not known which vehicles would be paused. "), reason);
    return { content: [lift && createCallout("critical", lift), warning], expiresAt: Infinity };
  }
}

/** Someone else may have taken the suggested id since the review. @param {Review} review */
async function submitWithUniqueID(review) {
  try {
    await submitWrite(review.write);
  } catch (error) {
    const id = isDuplicateID(review.write, error) && review.form?.replaceSuggestedID();
    if (!id) throw error;
    review.write = createWrite({ ...review.write.rule, id }, "PUT");
    await submitWrite(review.write);
  }
}

/** @param {HTMLElement} step @param {Review} review */
async function confirmWrite(step, review) {
  if (isSubmitting) return;
  if (isRetrying(review.write.rule.id)) return showMessage(step, "critical", "An earlier change of this rule is still being tried. Wait for it, or stop it.");
  if (Date.now() >= review.expiresAt) return review.repeatReview();
  isSubmitting = true;
  step.ariaBusy = "true";
  showMessage(step, "muted", "Sending…");
  try {
    await submitWithUniqueID(review);
    if (isShown(step)) dialog.close();
  } catch (error) {
    showMessage(step, "critical", `This attempt changed nothing. ${describeRefusal(review.write, error)}`);
    // Back, or a second Escape, closes a dialog whatever its handlers do.
    if (step.isConnected && !dialog.open) dialog.showModal();
  } finally {
    isSubmitting = false;
    step.ariaBusy = null;
  }
}

/** @param {Review} review @param {Content[]} content @returns {HTMLElement} */
function showReview(review, content) {
  const { write, form } = review;
  const step = getElement("#review", HTMLElement, cloneTemplate("review-template"));
  step.prepend(createElement("div", { id: "review-content" }, ...content));
  const backButton = getElement("#back", HTMLButtonElement, step);
  backButton.textContent = form ? "Back" : "Cancel";
  backButton.addEventListener("click", () => isSubmitting || (form ? showForm(form) : closeRuleDialog()));
  const confirmButton = getElement("#confirm", HTMLButtonElement, step);
  confirmButton.textContent = form ? "Save rule" : "Lift rule";
  confirmButton.addEventListener("click", () => void confirmWrite(step, review));
  showStep(`${form ? "Save" : "Lift"} rule ${write.rule.id}?`, step);
  // Not the button, which a held Enter key would press.
  getElement("#dialog-title", HTMLElement).focus();
  return step;
}

/** @param {DepotContext} context @param {RuleForm} form @param {string} message Why the review is repeated. */
async function reviewForm(context, form, message = "") {
  clearFieldError();
  showMessage(form.element, "muted", "");
  /** @type {Write} */
  let write;
  try {
    write = createWrite(form.readRule(), "PUT");
  } catch (error) {
    if (error instanceof FieldError) return showFieldError(error.control, error.message);
    return showMessage(form.element, "critical", describeError(error));
  }
  const { rule } = write;
  const summary = [
    createRuleSummary(rule, context.configuration, form.getSelect("zone").value),
    ...createReplacementNotes(form.initial, rule, context.configuration),
    createControlWarning(rule, context.status),
  ];
  const repeatReview = () => {
    showForm(form);
    return reviewForm(context, form, expiredMessage);
  };
  form.element.ariaBusy = "true";
  showMessage(form.element, "muted", "Checking…");
  try {
    const { content, expiresAt } = await loadPreview(write, form.initial).finally(() => showMessage(form.element, "muted", ""));
    if (isShown(form.element)) showMessage(showReview({ write, form, expiresAt, repeatReview }, [...summary, ...content]), "warning", message);
  } catch (error) {
    if (!isShown(form.element)) return;
    if (!isDuplicateID(write, error) || !form.replaceSuggestedID()) return showRefusal(form, write, error);
    await reviewForm(context, form, `Rule ${rule.id} exists already and stays as it is. This rule is added beside it.`);
  } finally {
    form.element.ariaBusy = null;
  }
}

/** @param {RuleForm} form */
function showForm(form) {
  showStep(form.initial.version === undefined ? "Add a rule" : `Edit rule ${form.initial.id}`, form.element);
  (form.initial.scope ? form.getInput("value") : form.getSelect("scope")).focus();
}

/** @param {DepotContext} context @param {Partial<Rule>} rule A saved rule, or the defaults of a new one. */
export function editRule(context, rule) {
  const form = new RuleForm(context, rule);
  form.element.addEventListener("submit", (event) => {
    event.preventDefault();
    if (!form.element.ariaBusy) void reviewForm(context, form);
  });
  getElement("#cancel", HTMLButtonElement, form.element).addEventListener("click", closeRuleDialog);
  showForm(form);
}

/** @param {DepotContext} context @param {Rule} rule @param {string} message Why the review is repeated. */
export async function liftRule(context, rule, message = "") {
  /** @type {Review} */
  const review = { write: createWrite(rule, "DELETE"), expiresAt: Infinity, repeatReview: () => liftRule(context, rule, expiredMessage) };
  const step = showReview(review, [createRuleSummary(rule, context.configuration, undefined), ...createLiftWarnings(rule, context.id)]);
  showMessage(step, "muted", "Checking…");
  try {
    const { content, expiresAt } = await loadPreview(review.write);
    review.expiresAt = expiresAt;
    getElement("#review-content", HTMLElement, step).append(createElement("div", {}, ...content));
    if (!isSubmitting) showMessage(step, "warning", message);
  } catch (error) {
    if (!isSubmitting) showMessage(step, "critical", describeRefusal(review.write, error));
  }
}

dialog.addEventListener("cancel", (event) => isSubmitting && event.preventDefault());
// The second click of a double click would hit whatever the first one put under the pointer.
for (const type of /** @type {const} */ (["mousedown", "click"])) {
  document.addEventListener(
    type,
    (event) => {
      if (event.detail < 2 || !(event.target instanceof Element) || !event.target.closest("button:not(.pager *)")) return;
      event.preventDefault();
      event.stopPropagation();
    },
    { capture: true },
  );
}
