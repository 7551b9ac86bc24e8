// A charger with a vehicle plugged in. It prints one line for each event, and exits
// with code 1 at the first message that breaks the schemas.
//
// Usage: node charger.js URL VERSION CHARGER PASSWORD CA_FILE [SERVER_NAME]
import { readFileSync } from 'node:fs';
import { RPCClient } from 'ocpp-rpc';

const [endpoint, version, identity, password, caPath, servername] = process.argv.slice(2);
const isVersion16 = version === 'ocpp1.6';
const hardwareMaxAmps = 32;
const client = new RPCClient({
  endpoint, identity, password, protocols: [version], strictMode: true, backoff: { initialDelay: 100, maxDelay: 500 },
  wsOpts: { ca: readFileSync(caPath), servername },
});
const getTimestamp = () => new Date().toISOString();

for (const event of ['strictValidationFailure', 'badMessage']) {
  client.on(event, ({ error }) => {
    console.log(`invalid ${error.message}`);
    process.exit(1);
  });
}

// A previous load manager has left a profile that would override the lease.
const maximumPurpose = isVersion16 ? 'ChargePointMaxProfile' : 'ChargingStationMaxProfile';
let profiles = [{ id: 1, level: 2, purpose: maximumPurpose, start: 0, periods: [{ startPeriod: 0, limit: 30 }] }];

function findLimit(purpose) {
  const begun = profiles.filter((profile) => profile.purpose === purpose && profile.start <= Date.now());
  const highest = begun.sort((a, b) => b.level - a.level)[0];
  return highest?.periods.findLast((period) => highest.start + 1000 * period.startPeriod <= Date.now()).limit ?? hardwareMaxAmps;
}

let printedLimit;
function printLimit() {
  const limit = Math.min(findLimit(maximumPurpose), findLimit('TxDefaultProfile'));
  if (limit !== printedLimit) {
    console.log(`limit ${(printedLimit = limit)}`);
  }
}
setInterval(printLimit, 100);

client.handle('SetChargingProfile', ({ params }) => {
  const profile = params.csChargingProfiles ?? params.chargingProfile;
  const [schedule] = [profile.chargingSchedule].flat();
  const id = profile.chargingProfileId ?? profile.id;
  profiles = profiles.filter((stored) => stored.id !== id);
  profiles.push({
    id, level: profile.stackLevel, purpose: profile.chargingProfilePurpose,
    start: Date.parse(schedule.startSchedule), periods: schedule.chargingSchedulePeriod,
  });
  printLimit();
  return { status: 'Accepted' };
});

client.handle('ClearChargingProfile', ({ params }) => {
  const criteria = params.chargingProfileCriteria ?? params;
  const matches = (selected, value) => selected === undefined || selected === value;
  const previousCount = profiles.length;
  profiles = profiles.filter((profile) => !(matches(params.id ?? params.chargingProfileId, profile.id) &&
    matches(criteria.stackLevel, profile.level) && matches(criteria.chargingProfilePurpose, profile.purpose)));
  printLimit();
  return { status: profiles.length < previousCount ? 'Accepted' : 'Unknown' };
});

client.handle('GetCompositeSchedule', () => {
  const schedule = { duration: 1, chargingRateUnit: 'A', chargingSchedulePeriod: [{ startPeriod: 0, limit: findLimit(maximumPurpose) }] };
  return isVersion16
    ? { status: 'Accepted', connectorId: 0, scheduleStart: getTimestamp(), chargingSchedule: schedule }
    : { status: 'Accepted', schedule: { evseId: 0, scheduleStart: getTimestamp(), ...schedule } };
});
client.handle('GetConfiguration', () => ({ configurationKey: [{ key: 'ChargeProfileMaxStackLevel', readonly: true, value: '2' }] }));
client.handle('GetVariables', ({ params }) => ({
  getVariableResult: params.getVariableData.map((variable) => ({ ...variable, attributeStatus: 'Accepted', attributeValue: '2' })),
}));
client.handle('TriggerMessage', () => ({ status: 'NotImplemented' }));

const idToken = { idToken: 'tag', type: 'ISO14443' };
const calls = isVersion16 ? [
  ['BootNotification', { chargePointVendor: 'test', chargePointModel: 'test' }],
  ['StatusNotification', { connectorId: 1, errorCode: 'NoError', status: 'Preparing' }],
  ['StartTransaction', { connectorId: 1, idTag: 'tag', meterStart: 0, timestamp: getTimestamp() }],
  ['MeterValues', { connectorId: 1, transactionId: 0, meterValue: [{ timestamp: getTimestamp(), sampledValue: [{ value: '10' }] }] }],
  ['StopTransaction', { transactionId: 0, meterStop: 10, timestamp: getTimestamp() }],
  ['Authorize', { idTag: 'tag' }],
  ['DataTransfer', { vendorId: 'test' }],
  ['SignCertificate', { csr: 'request' }],
  ['Heartbeat', {}],
] : [
  ['BootNotification', { reason: 'PowerUp', chargingStation: { vendorName: 'test', model: 'test' } }],
  ['StatusNotification', { evseId: 1, connectorId: 1, connectorStatus: 'Occupied', timestamp: getTimestamp() }],
  ['TransactionEvent', {
    eventType: 'Started', triggerReason: 'Authorized', seqNo: 0, timestamp: getTimestamp(), evse: { id: 1 }, idToken,
    transactionInfo: { transactionId: '1', chargingState: 'Charging' },
  }],
  ['Authorize', { idToken }],
  ['DataTransfer', { vendorId: 'test' }],
  ['SignCertificate', { csr: 'request' }],
  ['Get15118EVCertificate', { iso15118SchemaVersion: '2', action: 'Install', exiRequest: 'request' }],
  ['NotifyEVChargingNeeds', { evseId: 1, chargingNeeds: { requestedEnergyTransfer: 'DC' } }],
  ['Heartbeat', {}],
];

await client.connect();
let transactionId;
for (const [action, template] of calls) {
  const payload = 'transactionId' in template ? { ...template, transactionId } : template;
  let result;
  // Like a real charger, it repeats a call that a closed connection has left unanswered.
  while (!(result = await client.call(action, payload).catch((error) => console.log(`failed ${action}: ${error.message}`)))) {
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
  transactionId = result.transactionId ?? transactionId;
  console.log(`answered ${action}`);
}
