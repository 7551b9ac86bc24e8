# Storing departures and tags, and replacing a roster

The planner needs four things from operators: departures, a registry of vehicles, a depot's default, and prices. They change daily, come from
dispatchers and programs with an operator's token, and must not delay a safety cut.

## Where they live

| Option | Why not, or what it costs |
|---|---|
| Rules with a new effect | Every change of a rule raises its depot's revision, which each grant carries. A roster would make 60,000 grants stale for no change of any limit. Not built. |
| The default and the tariff in the topology | An edit needs an admin, and resends the depot's assignment and rules. A daily upload of prices must need neither. Not built. |
| The record store | The owner would need a second stream, with its own catch-up at each takeover. Not built. |
| **One table in the control state** (`plandata`) | It shares the log, idempotency keys, token scopes, snapshots, backups and the audit trail with rules. It costs memory, so it has a limit of 64 MiB. |

The table has its own revision for each depot, so a reconnecting owner gets its items again only if they have changed, and the depot's revision stays.

A vehicle is sent to its home depot and to each depot with a departure for it. The alternative, all vehicles to every controller, would let a van plug in
anywhere unannounced, but puts the whole registry into every controller's first update. A visitor without a departure gets the depot's default instead.

A model test changes items, edits depots, disconnects and restarts controllers and restores snapshots at random, and compares each owner's view with the store's.

### The owner's copy

The planner reads a depot's items beside the depot's lock, so they are immutable. The first version copied two Go maps for each update, on the guess
that updates are rare and depots small. A flood showed otherwise: 64 writers of single departures or vehicles, on a depot at the limit of 50,000 of each,
while an admin saved a safety cut every 100 ms. Three alternating runs, on 11 cores of a machine with a load of about 200:

| The owner's copy | Accepted writes in 12 s, or until the first cut's timeout | A safety cut, median | The slowest |
|---|---|---|---|
| Maps, copied for each update | 144,000 to 199,000 | | Not enforced within 20 s, in all six floods |
| **Copy-on-write B-trees** | 90,000 to 129,000 | 11 to 12 ms | 49 to 141 ms in five floods, and 689 ms in one |
| Without a flood | | 7 ms | 10 to 90 ms |

## Tags

An RFID tag often has 32 bits, so an unkeyed hash hides nothing.

| Option | Outcome |
|---|---|
| A salt for each vehicle | Needs no key, but matching costs one hash for each vehicle, two vehicles can share a tag unnoticed, and a retried write has another body. |
| A key derived from credentials | A rotation or a restore with new credentials would orphan every tag. |
| **An HMAC under a random key in the control state** | One lookup, unique tags, and a backup restores it. Whoever holds a backup can still search 2^32 tags, and the docs say so. |

The api node hashes, so no tag enters the log. It creates the key in a write of its own: had the first vehicle's write carried a fresh key, two
transmissions of that call would have had different bodies under one idempotency key.

## What a corrected roster replaces

A dispatcher expects that a changed time replaces the old one, that a removed row is gone, and that tomorrow's sheet leaves today's vans alone.

| Rule | Fails when |
|---|---|
| Only add and update | A row is removed |
| Replace all of the depot's departures | Tomorrow's sheet is applied while vans have still to leave today, or a program has saved others |
| Replace by the file's name | The mail program saves `roster (1).csv` |
| Replace from the first to the last time of the sheet | The first row is moved later |
| **Replace the roster's own departures, in its depots and on its local dates** | The date was wrong (`--all-days`), or two sheets share a date (`--roster`) |

## Figures

On 11 cores of a shared machine with a load of 44, through the CLI against `ampgrant dev`, one run each. The large fleet has 400 depots of 150 chargers, which are not connected.

| Command | Rows | Time |
|---|---|---|
| `vehicle apply` | 60,000 | 1.6 s |
| `departure apply`, all new, 5 s after that | 60,000 | 6.7 s, with waits for the token's budget of large writes |
| The same, all changed; all unchanged | 60,000 | 3.4 s; 1.6 s |
| `departure apply` for one depot of that fleet | 150 | 0.05 s |
| `readiness` of the fleet; with 10,000 rows | | 0.06 s; 0.44 s |
| The slowest of 60 safety cuts with `--wait`, started together with the roster of 60,000 changes | | 0.23 s |

Of 264 rewritten forms of two rosters, a vehicle list and a price list (other encodings, separators, dates and numbers), none was misread. Those that were
refused without need led to three changes: a roster's ids may differ in letter case, every sheet may end with totals, and a row of units gets its own message.
