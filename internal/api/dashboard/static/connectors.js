// What a charger's row shows of its connectors.

import { createBadge, createElement, createNote } from "./dom.js";
import { formatKilowattHours, formatKilowatts } from "./format.js";

/** @type {Record<string, [Severity, string]>} */
const badges = {
  faulted: ["critical", "faulted"],
  unavailable: ["warning", "unavailable"],
  charging: ["ok", "charging"],
  suspended_by_charger: ["warning", "paused by the charger"],
  suspended_by_vehicle: ["muted", "paused by the vehicle"],
};

/** @param {ConnectorStatus} connector @returns {[Severity, string]} */
export function getConnectorState({ state }) {
  return badges[state] ?? ["muted", state];
}

/** @param {ConnectorStatus} connector @param {boolean} isNumbered @param {boolean} isCurrent False if its charger has stopped reporting. @returns {HTMLElement} */
function createConnector(connector, isNumbered, isCurrent) {
  const [severity, name] = getConnectorState(connector);
  const { state_of_charge_percent: percent, power_watts: watts, session_energy_wh: energyWh } = connector;
  const figures = [percent !== undefined && `${percent}%`, watts !== undefined && connector.has_vehicle && isCurrent && formatKilowatts(watts), energyWh !== undefined && formatKilowattHours(energyWh)];
  const fault = [connector.fault_code, connector.fault_text].filter(Boolean).join(": ");
  return createElement(
    "div",
    { class: "connector", "data-key": connector.id },
    isNumbered ? `${connector.id} ` : "",
    isCurrent ? createBadge(severity, name) : createBadge("muted", `was ${name}`),
    ` ${connector.vehicle ?? (connector.has_unknown_tag ? "not registered" : "")}`,
    createNote([...figures, fault].filter(Boolean).join(" · ")),
  );
}

/** @param {ChargerStatus} charger @returns {Content[]} */
export function createConnectors({ connectors = [], connected, responsive }) {
  return connectors.map((connector) => createConnector(connector, connectors.length > 1, connected && responsive));
}
