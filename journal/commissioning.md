# Commissioning without a stop

## The problem

Adding 13 OCPP stations that were not installed yet took a depot from 1,495 kW to 0. An OCPP charger draws its hardware maximum until it has accepted its profiles, so each counted at that maximum from its addition. Reverting the file did not help, because a removed charger drains, and one that never connects cannot show that it has.

Each station also needed a line in a password file, copied to every gateway.

## Options

Only the chosen options were built. The others were rejected by reasoning.

| Option | Outcome |
|---|---|
| Count a charger only from its first connection | Unsafe as a default: an installed station without a network charges at its maximum. |
| `topology isolate` after the addition | The depot stops between the two writes. |
| A field `planned` that the operator must remove later | A forgotten field would hide a charger with power. |
| **`planned` as an attestation that the first connection ends** | Chosen. The write that binds the device also counts it (S20), so the field can stay in the file. |

A restore can lose that write, so it counts every planned charger that may have connected since.

The station still counts at its maximum between its first connection and its accepted profiles. [Known faults](../docs/known-faults.md) lists that pause.

## Passwords

The stores keep SHA-256 hashes, which is enough for random passwords, and each gateway follows the list. The file stays, since released clusters use it.

A password identifies a device. A replaced password would make a bound charger another device, so the store refuses that until the charger is retired. Without `--replace`, existing passwords are kept, so that the command can be repeated for a depot that has grown.
