# Clients declare the fields that they know

## Problem

A `PUT` replaces a whole rule or depot. A client that reads one, drops the fields that it does not know and writes it back erases them,
and one of them may be a cap. v0.4.0 guessed the first release's Go client from its `User-Agent` and the shape of its idempotency keys,
and refused its conditional writes. The guess missed a client with its own `User-Agent` and keys, a client in another language, and every
write without a version. Two tests were expected to fail. v0.5.0 adds fields to the topology, which would have needed a second guess.

## Options

| Option | Result |
|---|---|
| Extend the guess to writes without a version | Tried in v0.4.0. It refused a safety token's cut to 0 A, and the repeat of a saved write. |
| Refuse every undeclared write that omits a later field | Nobody gets a wrong result, but a safety cut from a script is refused. |
| Keep every omitted later field | A kept `daily.weekdays` leaves six days of a new safety cap without it. A kept total makes a depot's rule invalid. A kept `reason` gives the audit trail a false one. |
| Treat a write without the header as schema 1 | The v0.3.0 and v0.4.0 clients could not remove `max_watts` any more, although they know it. |
| Merge on the api node | It needs a read and a conditional write. Concurrent writers conflict, and the hash of a repeat would depend on the stored value. |
| **A header, a table with a policy for each field, and a merge in the state machine** | Chosen. |

## Design

`common/core/schema` has a row for each field after v0.1.0, and a test fails if a field lacks one. The entry carries the client's schema, and the
hash of the request is taken before the merge. Released entries carry 0, which merges nothing, so the replay needs no version check.

A request without the header gets the newest schema of which it uses something: a field in its body, `Ampgrant-Call-Time` or `allow_loosening`.
The manual of v0.4.0 named the last two and a `reason` as the ways to remove a field, so they still are. None of them exists in v0.1.0.

The first version took the body's fields from the decoded value. That cannot see `"keeps_transaction_at_zero": false`, and would have kept the stored `true`.
The decoder now reports the keys that it reads.

Fields of the topology from schema 2 are not kept. A client of schema 1 drops all of them, and that already needs `allow_loosening`, which it cannot send.
Keeping them would also need a validation of the merged depot in the state machine, whose result a later release could change. A future row must likewise leave a valid depot valid.

`ocpp.output` has no default to return to, so its row keeps it for every client. That replaced a separate inheritance in the api and in the state machine.

## Cost

- The CLI and Go client of v0.3.0 and v0.4.0 refuse to edit a topology that has a field of schema 3, as their manual says. The merge serves their writes without a read, and other clients.
- A hand-written `PUT` that replaces a rule's only field of schema 2 with `max_amps` now keeps both caps. The response says so, and names the header.
- The response to a repeat has the first version, but not the notices.
- A renamed depot or circuit is a new one, so it keeps nothing. Chargers are followed by their id.
