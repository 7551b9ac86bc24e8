# Confirming a rewiring

## The problem

One wrong cell put a charger on another circuit or phase, and left its real fuse unprotected for good. Only a move to a circuit above the former one, or to fewer phases,
needed `allow_loosening`, and scripts that set that flag once tend to keep it.

## The confirmation

| Option | Verdict |
|---|---|
| Count every move as a loosening | Not built. The flag that is set for a higher rating would confirm the wrong cell too. |
| A digest of the moved chargers | Not built. It fits any URL, but a script would copy it from the refusal, and nobody reads it. |
| The ids, as a superset | Not built. A list of all chargers would confirm every change. |
| Exactly the ids | Chosen. A request's header has 16 KiB, so `PATCH /v1/topology` also takes them in its body, and the CLI from a file. |

The store checks it, because only it sees both depots of a move at one revision. The CLI checks the whole list with the same function before it saves a large change in parts.

## What is a rename

Ids are not identities, so a rename and a move to a new circuit look alike for one charger. They differ for the whole edit: in a rename one id disappears, one appears,
and neither is paired with any other. Circuits are keyed by depot and id, which makes a renamed depot a rename of all its circuits without a case of its own.
A misspelled cell then names just its charger, because the old id remains. A swap, a split and a merge name all their chargers.

The only charger of a circuit, moved to a new circuit while the old one is deleted, passes for a rename. The checks of ratings and base loads still apply to it.
A charger that is removed and added in another write is new, and no first position can be checked.
