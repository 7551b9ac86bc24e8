// Converts between a rule and the fields of the form. No refresh touches the
// form: only the user changes it.

import { cloneTemplate, createElement, getElement } from "./dom.js";
import { FieldError, readInstant } from "./fields.js";
import { formatLabels, formatNumber } from "./format.js";
import { effects, getScopeKind, getTimeZone, listEffects, listWritableTiers, spansDepots } from "./rule_text.js";
import { browserZone, formatWallClock, hasPassed } from "./time.js";

const weekdays = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];
/** @type {("start_time" | "end_time")[]} */
const instantFields = ["start_time", "end_time"];

/** @param {string} value @param {string} text @returns {HTMLElement} */
function createOption(value, text = value) {
  return createElement("option", { value }, text);
}

/** @param {HTMLInputElement} input @param {string} noun @returns {string} */
function readID(input, noun) {
  const id = input.value.trim();
  if (id === "") throw new FieldError(input, `Enter the id of the ${noun}.`);
  // The server checks the rest, but a browser would resolve these two in the URL.
  if ([".", ".."].includes(id)) throw new FieldError(input, "An id needs more than dots.");
  return id;
}

/** @param {HTMLInputElement} input With kW or MW. @param {number} maximum @returns {number} In watts. */
function readPower(input, maximum) {
  const text = input.value.normalize("NFKC").trim();
  // A lowercase m would be milliwatts.
  const [, number, prefix] = /^(\d+(?:[.,]\d+)?)\s*([kKM])[wW]$/.exec(text) ?? [];
  if (/^[1-9]\d{0,2}[.,]\d{3}$/.test(number)) throw new FieldError(input, `“${text}” can be read in more than one way. Enter it without a thousands separator, or with fewer decimals.`);
  const watts = Math.round(Number(number?.replace(",", ".")) * (prefix === "M" ? 1e6 : 1e3));
  if (!(watts <= maximum)) throw new FieldError(input, `Enter a power such as 500 kW or 1.5 MW, of at most ${maximum / 1e6} MW.`);
  return watts;
}

/** Accepts no separator, because 1.000 is one to some people and a thousand to others. @param {HTMLInputElement} input @param {Effect} effect @returns {number} */
function readInteger(input, { unit, minimum, maximum }) {
  if (unit === "W" && /[km]W\s*$/i.test(input.value)) return readPower(input, maximum);
  if (/\d\s*[km]?W\s*$/i.test(input.value) && unit !== "W") throw new FieldError(input, `This effect takes no power. For ${input.value.trim()}, choose one with the unit W, such as “Cap the power”.`);
  const text = input.value.normalize("NFKC").replace(/[−–]/, "-").replace(new RegExp(`${unit}\\s*$`, "i"), "").trim();
  const range = `a whole number from ${formatNumber(minimum)} to ${maximum}`;
  if (/\d[\s.,'’]+\d/.test(text)) throw new FieldError(input, `“${text}” can be read in more than one way. Enter ${range}, without a comma, point or space.`);
  const value = Number(text);
  if (!/^[+-]?\d+$/.test(text) || value < minimum || value > maximum) throw new FieldError(input, `Enter ${range}.`);
  return value;
}

/** @param {HTMLInputElement} input @returns {string} As HH:MM. */
function readTimeOfDay(input) {
  const [, hour, minute] = /^([01]?\d|2[0-4])[:.]?([0-5]\d)$/.exec(input.value.trim()) ?? [];
  if (!hour) throw new FieldError(input, "Enter a time on the 24-hour clock, such as 06:30 or 22:00.");
  return `${hour.padStart(2, "0")}:${minute}`;
}

/** @param {HTMLInputElement} input @returns {Record<string, string>} */
function readLabels(input) {
  const pairs = input.value.split(/,(?=\s*[^\s,=]+\s*=)/).map((pair) => pair.split(/=(.*)/, 2).map((part) => part.trim()));
  if (pairs.some((pair) => pair.length < 2)) throw new FieldError(input, "Enter labels such as region=east, zone=1.");
  const labels = Object.fromEntries(pairs);
  if (Object.keys(labels).length < pairs.length) throw new FieldError(input, "Name each label once. A depot must have all of them.");
  return labels;
}

export class RuleForm {
  /** @param {DepotContext} context @param {Partial<Rule>} initial A saved rule, or the defaults of a new one. */
  constructor(context, initial) {
    this.context = context;
    this.initial = initial;
    this.initialZone = getTimeZone(context.configuration);
    this.element = getElement("form", HTMLFormElement, cloneTemplate("rule-form-template"));
    this.fillScope();
    this.fillEffects();
    this.fillSchedule();
    this.getSelect("tier").append(...listWritableTiers(context.identity).map((tier) => createOption(tier)));
    if (initial.tier) this.getSelect("tier").value = initial.tier;
    this.getInput("id").value = initial.id ?? "";
    this.getInput("id").readOnly = initial.version !== undefined;
    // An input drops line breaks.
    this.getInput("reason").defaultValue = initial.reason?.replaceAll(/[\r\n]+/g, " ") ?? "";
    this.isTierChosen = initial.tier !== undefined;
    this.getSelect("tier").addEventListener("input", () => (this.isTierChosen = true));
    /** The id that the page proposes for a new rule. */
    this.suggestedID = initial.version === undefined ? initial.id : undefined;
    this.element.addEventListener("input", () => this.showRelevantFields());
    this.showRelevantFields();
  }

  /**
   * Proposes another id after a collision. An electrician's Stop must be a rule of its own
   * beside a dispatcher's, so that lifting one leaves the other.
   * @returns {string | undefined} Undefined if the user has chosen the id.
   */
  replaceSuggestedID() {
    const input = this.getInput("id");
    if (input.value !== this.suggestedID) return undefined;
    input.value = this.suggestedID = `${this.initial.id}-${Math.random().toString(36).slice(2, 6)}`;
    return input.value;
  }

  /** @returns {string | undefined} The saved text, unless the user has edited it. */
  readReason() {
    const { value, defaultValue } = this.getInput("reason");
    return value === defaultValue ? this.initial.reason : value.trim() || undefined;
  }

  /** @param {string} name @returns {HTMLInputElement} */
  getInput(name) {
    return getElement(`[name="${name}"]`, HTMLInputElement, this.element);
  }

  /** @param {string} name @returns {HTMLSelectElement} */
  getSelect(name) {
    return getElement(`[name="${name}"]`, HTMLSelectElement, this.element);
  }

  /** @returns {{row: Element, effect: Effect, select: HTMLSelectElement, input: HTMLInputElement}[]} */
  listEffectRows() {
    return [...this.element.querySelectorAll(".effect")].map((row) => {
      const select = getElement("select", HTMLSelectElement, row);
      return { row, effect: effects[select.selectedIndex], select, input: getElement("input", HTMLInputElement, row) };
    });
  }

  /** @param {string} field As an API error names it. @returns {HTMLElement | undefined} */
  findControl(field) {
    const effectInput = this.listEffectRows().find(({ effect }) => effect.field === field)?.input;
    const control = effectInput ?? this.element.querySelector(`[name="${CSS.escape(field)}"]`);
    return control instanceof HTMLElement && control.closest(".field") && !control.closest("[hidden]") ? control : undefined;
  }

  fillScope() {
    const { scope } = this.initial;
    const select = this.getSelect("scope");
    // A new rule has no default scope, which could be saved unnoticed.
    select.value = scope ? getScopeKind(scope) : "";
    getElement("[value=depot]", HTMLOptionElement, select).text = `The whole depot ${this.context.id}`;
    this.getInput("scope.charger").value = scope?.charger ?? "";
    this.getInput("scope.circuit").value = scope?.circuit ?? "";
    this.getInput("scope.labels").value = formatLabels(scope?.labels);
    const { chargers = [], circuits = [] } = this.context.status ?? this.context.configuration ?? {};
    getElement("#charger-ids", HTMLDataListElement, this.element).append(...chargers.map(({ id }) => createOption(id, "")));
    getElement("#circuit-ids", HTMLDataListElement, this.element).append(...circuits.map(({ id }) => createOption(id, "")));
  }

  /** @param {Effect} effect @param {number | undefined} value @returns {HTMLSelectElement} */
  addEffectRow(effect, value) {
    const row = getElement(".effect", HTMLElement, cloneTemplate("effect-template"));
    const select = getElement("select", HTMLSelectElement, row);
    select.append(...effects.map(({ field, label }) => createOption(field, label)));
    select.value = effect.field;
    getElement("input", HTMLInputElement, row).value = String(value ?? "");
    getElement("button", HTMLButtonElement, row).addEventListener("click", () => {
      row.remove();
      this.showRelevantFields();
      this.listEffectRows()[0].select.focus();
    });
    getElement("#effects", HTMLElement, this.element).append(row);
    return select;
  }

  fillEffects() {
    for (const [effect, value] of listEffects(this.initial)) this.addEffectRow(effect, value);
    if (this.listEffectRows().length === 0) this.addEffectRow(effects[0], undefined);
    getElement("#add-effect", HTMLButtonElement, this.element).addEventListener("click", () => {
      const usedEffects = this.listEffectRows().map(({ effect }) => effect);
      this.addEffectRow(effects.find((effect) => !usedEffects.includes(effect)) ?? effects[0], undefined).focus();
      this.showRelevantFields();
    });
  }

  fillSchedule() {
    const { daily } = this.initial;
    const zones = new Set([this.initialZone, browserZone, "UTC"]);
    const depotZone = this.context.configuration && this.initialZone;
    this.getSelect("zone").append(...[...zones].map((zone) => createOption(zone, zone === depotZone ? `${zone} (this depot)` : zone)));
    for (const field of instantFields) this.getInput(field).value = this.formatInitialInstant(field);
    this.getInput("has-dates").checked = instantFields.some((field) => this.initial[field]);
    this.getInput("daily").checked = daily !== undefined;
    this.getInput("daily.start").value = daily?.start ?? "";
    this.getInput("daily.end").value = daily?.end ?? "";
    for (const day of weekdays) {
      const isChecked = daily?.weekdays?.includes(day) ?? true;
      const checkbox = createElement("input", { type: "checkbox", name: "daily.weekdays", value: day, ...(isChecked && { checked: "" }) });
      getElement("#weekdays", HTMLElement, this.element).append(createElement("label", { class: "inline" }, checkbox, day));
    }
    getElement("#daily-zone", HTMLElement, this.element).textContent = depotZone ? `Here that is ${depotZone}.` : "";
  }

  /** @param {"start_time" | "end_time"} field @returns {string} */
  formatInitialInstant(field) {
    const instant = this.initial[field];
    return instant ? formatWallClock(Date.parse(instant), this.initialZone) : "";
  }

  showRelevantFields() {
    const choices = [this.getSelect("scope").value, ...["has-dates", "daily"].filter((name) => this.getInput(name).checked)];
    for (const part of this.element.querySelectorAll("[data-choice]")) {
      part.toggleAttribute("hidden", !choices.includes(part.getAttribute("data-choice") ?? ""));
    }
    const rows = this.listEffectRows();
    // A cap gets the highest tier that the token may write, since a lower tier's users could lift it.
    if (!this.isTierChosen) {
      const tiers = listWritableTiers(this.context.identity);
      this.getSelect("tier").value = tiers.find((tier) => rows.every(({ effect }) => effect.tier === tier)) ?? tiers[0];
    }
    for (const { row, effect, input } of rows) {
      getElement(".unit", HTMLElement, row).textContent = effect.unit === "W" ? "(W, or add kW)" : effect.unit && `(${effect.unit})`;
      getElement("button", HTMLButtonElement, row).hidden = rows.length === 1;
      // A phone's numeric keypad has no minus sign and no letters.
      input.inputMode = effect.minimum < 0 || effect.unit === "W" ? "text" : "numeric";
    }
  }

  /** @returns {Scope} */
  readScope() {
    const select = this.getSelect("scope");
    const labelsInput = this.getInput("scope.labels");
    const initialLabels = this.initial.scope?.labels;
    switch (select.value) {
      case "charger":
        return { charger: readID(this.getInput("scope.charger"), "charger") };
      case "circuit":
        return { depot: this.context.id, circuit: readID(this.getInput("scope.circuit"), "circuit") };
      case "depot":
        return { depot: this.context.id };
      case "labels":
        // A saved value may contain what looks like a further label.
        return { labels: initialLabels && labelsInput.value === formatLabels(initialLabels) ? initialLabels : readLabels(labelsInput) };
      case "fleet":
        return { fleet: true };
    }
    throw new FieldError(select, "Choose what the rule applies to.");
  }

  /** @param {string} tier @returns {Record<string, number | undefined>} Undefined for each effect that the form lacks. */
  readEffects(tier) {
    /** @type {Record<string, number | undefined>} */
    const values = Object.fromEntries(effects.map(({ field }) => [field, undefined]));
    for (const { effect, select, input } of this.listEffectRows()) {
      if (values[effect.field] !== undefined) throw new FieldError(select, "The rule has this effect already.");
      if (effect.tier && effect.tier !== tier) throw new FieldError(select, `Only a rule of the ${effect.tier} tier can have this effect.`);
      if (effect.isTotal && !spansDepots(this.readScope())) throw new FieldError(select, "This effect needs a rule for several depots.");
      values[effect.field] = readInteger(input, effect);
    }
    return values;
  }

  /** @param {"start_time" | "end_time"} field @returns {string | undefined} */
  readDate(field) {
    if (!this.getInput("has-dates").checked) return undefined;
    const input = this.getInput(field);
    const zone = this.getSelect("zone").value;
    // The input lacks the seconds of a saved instant.
    if (input.value !== "" && zone === this.initialZone && input.value === this.formatInitialInstant(field)) return this.initial[field];
    const instant = readInstant(input, zone);
    if (field === "end_time" && hasPassed(instant)) throw new FieldError(input, `This time has already passed in ${zone}.`);
    return instant;
  }

  /** @returns {Pick<RuleBody, "start_time" | "end_time">} */
  readDates() {
    const [start, end] = instantFields.map((field) => this.readDate(field));
    if (this.getInput("has-dates").checked && !start && !end) throw new FieldError(this.getInput("start_time"), "Enter a start, an end or both.");
    if (start && end && Date.parse(end) <= Date.parse(start)) throw new FieldError(this.getInput("end_time"), "The end must be after the start.");
    return { start_time: start, end_time: end };
  }

  /** @returns {RuleBody["daily"]} */
  readDailyWindow() {
    if (!this.getInput("daily").checked) return undefined;
    const [start, end] = ["daily.start", "daily.end"].map((name) => readTimeOfDay(this.getInput(name)));
    const days = new FormData(this.element).getAll("daily.weekdays").map(String);
    if (days.length === 0) throw new FieldError(this.getInput("daily.weekdays"), "Choose at least one day.");
    // A saved list of all days stays: without it, the rule would read as changed, and its start could not equal its end.
    if (days.length < weekdays.length || this.initial.daily?.weekdays?.length === weekdays.length) return { start, end, weekdays: days };
    if (start === end) throw new FieldError(this.getInput("daily.end"), "The end must differ from the start.");
    return { start, end };
  }

  /** @returns {Rule} Throws a FieldError. Fields that the form does not know keep their saved values. */
  readRule() {
    const tier = this.getSelect("tier").value;
    return {
      ...this.initial,
      scope: this.readScope(),
      ...this.readEffects(tier),
      ...this.readDates(),
      daily: this.readDailyWindow(),
      id: readID(this.getInput("id"), "rule"),
      tier,
      reason: this.readReason(),
    };
  }
}
