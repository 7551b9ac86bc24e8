// The dialog in which a rule is entered, reviewed and then saved or lifted.

import { describeError, hasStatus, Problem } from "./api.js";
import { cloneTemplate, createElement, getElement } from "./dom.js";
import { clearFieldError, FieldError, showFieldError } from "./fields.js";
import { RuleForm } from "./rule_form.js";
import { createPreview, createReplacementNote, createRuleSummary } from "./rule_review.js";
import { createWrite, isRefusal, isRetrying, previewWrite, submitWrite } from "./rule_writes.js";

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

/** @param {Write} write @param {unknown} error @returns {string} */
function describeRefusal({ rule }, error) {
  if (hasStatus(error, 403)) return `Your token does not allow this. ${describeError(error)}`;
  if (!hasStatus(error, 404, 412)) return describeError(error);
  if (rule.version === undefined) return `A rule ${rule.id} exists already. Edit that rule, or choose another id.`;
  return `Someone has changed or lifted rule ${rule.id} since you opened it. Cancel, and look at the list again.`;
}

/** @param {RuleForm} form @param {Write} write @param {unknown} error */
function showRefusal(form, write, error) {
  const isDuplicate = hasStatus(error, 412) && write.rule.version === undefined;
  const field = error instanceof Problem ? error.field : "";
  const control = form.findControl(isDuplicate ? "id" : field);
  if (control) showFieldError(control, describeRefusal(write, error));
  else showMessage(form.element, "critical", describeRefusal(write, error));
}

/**
 * A preview needs every controller concerned, but a cap must be savable without them.
 * @param {Write} write @returns {Promise<Content[]>} Rejects if the write would be refused.
 */
async function loadPreview(write) {
  try {
    return createPreview(write, await previewWrite(write));
  } catch (error) {
    if (isRefusal(error)) throw error;
    const reason = hasStatus(error, 503) ? "A controller or the store does not answer." : describeError(error);
    return [createElement("p", { class: "callout warning" }, createElement("strong", {}, "It is not known which vehicles would be paused. "), reason)];
  }
}

/** @param {HTMLElement} step @param {Write} write */
async function confirmWrite(step, write) {
  if (isSubmitting) return;
  if (isRetrying(write.rule.id)) return showMessage(step, "critical", "An earlier change of this rule is still being tried. Wait for it, or stop it.");
  isSubmitting = true;
  step.ariaBusy = "true";
  showMessage(step, "muted", "Sending…");
  try {
    await submitWrite(write);
    if (isShown(step)) dialog.close();
  } catch (error) {
    showMessage(step, "critical", `This attempt changed nothing. ${describeRefusal(write, error)}`);
    // Back, or a second Escape, closes a dialog whatever its handlers do.
    if (step.isConnected && !dialog.open) dialog.showModal();
  } finally {
    isSubmitting = false;
    step.ariaBusy = null;
  }
}

/** @param {Write} write @param {Content[]} content @param {() => void} goBack @returns {HTMLElement} */
function showReview(write, content, goBack) {
  const isPut = write.method === "PUT";
  const step = getElement("#review", HTMLElement, cloneTemplate("review-template"));
  step.prepend(createElement("div", { id: "review-content" }, ...content));
  const backButton = getElement("#back", HTMLButtonElement, step);
  backButton.textContent = isPut ? "Back" : "Cancel";
  backButton.addEventListener("click", () => isSubmitting || goBack());
  const confirmButton = getElement("#confirm", HTMLButtonElement, step);
  confirmButton.textContent = isPut ? "Save rule" : "Lift rule";
  confirmButton.addEventListener("click", () => void confirmWrite(step, write));
  showStep(`${isPut ? "Save" : "Lift"} rule ${write.rule.id}?`, step);
  // Not the button, which a held Enter key would press.
  getElement("#dialog-title", HTMLElement).focus();
  return step;
}

/** @param {DepotContext} context @param {RuleForm} form */
async function reviewForm(context, form) {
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
  const summary = [createRuleSummary(write.rule, context.configuration, form.getSelect("zone").value)];
  if (form.initial.version !== undefined) summary.push(createReplacementNote(/** @type {Rule} */ (form.initial), context.configuration));
  form.element.ariaBusy = "true";
  showMessage(form.element, "muted", "Checking…");
  try {
    const preview = await loadPreview(write).finally(() => showMessage(form.element, "muted", ""));
    if (isShown(form.element)) showReview(write, [...summary, ...preview], () => showForm(form));
  } catch (error) {
    if (isShown(form.element)) showRefusal(form, write, error);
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

/** @param {DepotContext} context @param {Rule} rule */
export async function liftRule(context, rule) {
  const write = createWrite(rule, "DELETE");
  const warning = rule.tier === "safety" ? createElement("p", { class: "callout warning" }, "This is a safety rule. Lift it only once its cause is gone.") : "";
  const step = showReview(write, [createRuleSummary(rule, context.configuration, undefined), warning], closeRuleDialog);
  showMessage(step, "muted", "Checking…");
  try {
    getElement("#review-content", HTMLElement, step).append(createElement("div", {}, ...(await loadPreview(write))));
    if (!isSubmitting) showMessage(step, "muted", "");
  } catch (error) {
    if (!isSubmitting) showMessage(step, "critical", describeRefusal(write, error));
  }
}

dialog.addEventListener("cancel", (event) => isSubmitting && event.preventDefault());
// The second click of a double click would hit whatever the first one put under the pointer.
for (const type of /** @type {const} */ (["mousedown", "click"])) {
  document.addEventListener(
    type,
    (event) => {
      if (event.detail < 2 || !(event.target instanceof Element) || !event.target.closest("button")) return;
      event.preventDefault();
      event.stopPropagation();
    },
    { capture: true },
  );
}
