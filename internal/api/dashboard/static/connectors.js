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

/** @param {ConnectorStatus} connector @param {boolean} isNumbered @returns {HTMLElement} */
function createConnector(connector, isNumbered) {
  const { state, state_of_charge_percent: percent, power_watts: watts, session_energy_wh: energyWh } = connector;
  const figures = [percent !== undefined && `${percent}%`, watts !== undefined && connector.has_vehicle && formatKilowatts(watts), energyWh !== undefined && formatKilowattHours(energyWh)];
  const fault = [connector.fault_code, connector.fault_text].filter(Boolean).join(": ");
  return createElement(
    "div",
    { class: "connector", "data-key": connector.id },
    isNumbered ? `${connector.id} ` : "",
    createBadge(...(badges[state] ?? ["muted", state])),
    ` ${connector.vehicle ?? (connector.has_unknown_tag ? "not registered" : "")}`,
    createNote([...figures, fault].filter(Boolean).join(" · ")),
  );
}

/** @param {ChargerStatus} charger @returns {Content[]} */
export function createConnectors({ connectors = [] }) {
  return connectors.map((connector) => createConnector(connector, connectors.length > 1));
}
