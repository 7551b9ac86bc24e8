// Checks messages against the official schemas. Each line of the input has a version, an action,
// "req" or "conf", and a payload. It prints one line for each that is invalid, and then their number.
//
// Usage: node validate.js < MESSAGES
import { readFileSync } from 'node:fs';
import validators from 'ocpp-rpc/lib/standard-validators.js';

const lines = readFileSync(0, 'utf8').trim().split('\n');
for (const line of lines) {
  const [, version, action, direction, payload] = line.match(/^(\S+) (\S+) (\S+) (.*)$/);
  try {
    validators.find((validator) => validator.subprotocol === version).validate(`urn:${action}.${direction}`, JSON.parse(payload));
  } catch (error) {
    console.log(`invalid ${line}: ${error.message}`);
  }
}
console.log(`checked ${lines.length}`);
