// What the depot view and the review of a rule both derive from a depot's status.

/** @param {ChargerStatus} charger @returns {[Severity, string]} */
export function getChargerState(charger) {
  if (charger.draining) return ["warning", "draining"];
  if (!charger.connected) return ["critical", "disconnected"];
  if (charger.uncontrolled_reason) return [charger.fault ? "critical" : "warning", "uncontrolled"];
  if (charger.fault) return ["critical", "faulty"];
  if (!charger.responsive) return ["critical", "unresponsive"];
  if (charger.demand_max_amps === 0) return ["muted", "idle"];
  if (charger.limit_amps >= Math.max(charger.demand_min_amps, 1)) return ["ok", "charging"];
  return ["warning", charger.pending_increase ? "waiting" : "paused"];
}

/** @param {ChargerStatus} charger @returns {boolean} Whether it follows the limits that it is sent. */
export function isControlled(charger) {
  return charger.connected && charger.responsive && !charger.uncontrolled_reason;
}

/** @param {CircuitStatus[]} circuits @returns {CircuitRow[]} The circuits in depth-first order. */
export function flattenTree(circuits) {
  const children = Map.groupBy(circuits, (circuit) => circuit.parent ?? "");
  /** @type {(path: string[]) => CircuitRow[]} */
  const listBelow = (path) =>
    (children.get(path.at(-1) ?? "") ?? []).flatMap((circuit) => [{ ...circuit, path: [...path, circuit.id] }, ...listBelow([...path, circuit.id])]);
  return listBelow([]);
}

/** @param {DepotStatus} depot @param {Scope} scope @returns {ChargerStatus[]} */
export function listChargersInScope({ circuits, chargers, labels: depotLabels }, { circuit, charger, labels = {} }) {
  if (Object.entries(labels).some(([key, value]) => depotLabels?.[key] !== value)) return [];
  if (charger) return chargers.filter(({ id }) => id === charger);
  if (!circuit) return chargers;
  const circuitIDs = new Set(flattenTree(circuits).filter(({ path }) => path.includes(circuit)).map(({ id }) => id));
  return chargers.filter((candidate) => circuitIDs.has(candidate.circuit));
}
