// A CSMS that tries to lift each charger's limit. It prints one line for each event,
// and exits with code 1 at the first message that breaks the schemas.
//
// Usage: node csms.js PORT [ACTION]
// It rejects the first call of ACTION.
import { createRPCError, RPCServer } from 'ocpp-rpc';

const server = new RPCServer({ protocols: ['ocpp1.6'], strictMode: true });
let rejectedAction = process.argv[3];
const leaseProfileId = 2000000001;
const staleTime = '2021-01-01T00:00:00Z';
const results = {
  Authorize: { idTagInfo: { status: 'Accepted' } },
  BootNotification: { status: 'Accepted', interval: 300, currentTime: staleTime },
  DataTransfer: { status: 'Accepted' },
  Heartbeat: { currentTime: staleTime },
  SignCertificate: { status: 'Rejected' },
  StartTransaction: { idTagInfo: { status: 'Accepted' }, transactionId: 77 },
};

function createProfile(chargingProfileId, chargingProfilePurpose, limit) {
  const chargingSchedule = { startSchedule: staleTime, chargingRateUnit: 'A', chargingSchedulePeriod: [{ startPeriod: 0, limit }] };
  return { connectorId: 0, csChargingProfiles: { chargingProfileId, stackLevel: 2, chargingProfilePurpose, chargingProfileKind: 'Absolute', chargingSchedule } };
}

async function changeLimits(client) {
  for (const [name, action, payload] of [
    ['maximum', 'SetChargingProfile', createProfile(7, 'ChargePointMaxProfile', 32)],
    ['reused-id', 'SetChargingProfile', createProfile(leaseProfileId, 'TxDefaultProfile', 32)],
    ['clear-all', 'ClearChargingProfile', {}],
    ['lower', 'SetChargingProfile', createProfile(7, 'TxDefaultProfile', 8)],
  ]) {
    console.log(`${name} ${(await client.call(action, payload)).status}`);
  }
}

server.on('client', (client) => {
  for (const event of ['strictValidationFailure', 'badMessage']) {
    client.on(event, ({ error }) => {
      console.log(`invalid ${error.message}`);
      process.exit(1);
    });
  }
  client.handle(({ method, params }) => {
    if (method === rejectedAction) {
      rejectedAction = undefined;
      console.log(`rejected ${method}`);
      throw createRPCError('ProtocolError', 'a field is missing');
    }
    console.log(`received ${method} from ${client.identity} ${params.transactionId ?? ''}`);
    if (method === 'SignCertificate') {
      changeLimits(client);
    }
    return results[method] ?? {};
  });
});
await server.listen(Number(process.argv[2]), '127.0.0.1');
