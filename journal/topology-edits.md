# Where a draining charger counts after an edit

## The problem

Chargers a and b share a 32 A circuit. b holds 32 A and is cut off. After the circuit was renamed, a got 32 A too,
because a draining charger counted only on those of its former circuit ids that still existed. The simulation could not
see it: its oracle used the store's ids as the wiring.

An edit is a new description, not an operation. Moving every charger from X to Y and back from Y to X is the same file
as swapping the two names. Removing b and adding b2 may be one device under a new id. Deleting a depot and creating
another may be one site. So the question is which descriptions of the wires are consistent with both files.

## The argument

Something must be assumed, because an edit that changes nothing could hide any rewiring. The assumption: **a charger
that keeps its path of ids keeps its wires, and a depot that keeps a charger is the same site.** Such a charger is never
drained, so nobody was told that it may be moved.

Call a circuit *identified* if a charger below it keeps its path. It then denotes the same fuse before and after, and so
do its ancestors. A draining charger d is either still on its old wire, or where the new file says.

1. Each fuse of its old wire is now an identified circuit, an unidentified one, or not listed. An identified one has its
   old id, on which d already counts. d is added to all unidentified circuits that the edit touches, and their ancestors.
   One that is untouched has no chargers, so nothing is granted on it; the edit that gives it one touches it.
2. d is added to its configured circuit. If it is configured nowhere, any new charger id may be d, so it is added to
   their circuits.
3. The set only grows until the drain ends, so by induction it covers several edits in a row. Once it has grown, an edit
   that puts the old ids back does not end the drain, since they may now mean another wire.
4. If any charger of the depot is rephased, the phases may have been renumbered, and d counts on all three.
5. A depot may hold d's wire if it takes a present or former charger of d's depot. If it keeps none of its own chargers,
   it may also be any removed depot, unless another one continues that. It gets a *foreign slot*: a copy of d's ceilings,
   under an id that cannot connect. The copy stays an upper bound, since d is granted only 0 A, and it shrinks to the
   fallback after one lease as any inherited ceiling does. The store removes it when d has drained.

The store computes all this and merges it into the assignment, so the reconciler did not change. A draining charger is
a fixed load only once it is unresponsive, so a healthy edit withholds increases for a round trip and cuts nobody else.

## Options

| Option | Why not |
|---|---|
| Count on every circuit of the depot | One dead, removed charger takes 6 A from each circuit for ever, and 32 A for a lease. |
| Follow the former neighbours | Fails when the charger was alone on its circuit, or the neighbours are renamed too. |
| Identify a circuit by its id and one kept charger, ignoring ancestors | Cheaper for a renamed root, but unsound: merge a child into its parent and keep the child's id, and a removed charger on the parent counts on the root only. |
| Refuse edits while a charger is unreachable | The store learns that late, and a dead charger would block the depot's edits. |
| Start moved chargers only after all others have drained | One dead charger stops a whole renamed depot. |
| Rename without a drain | [Built later](bugs/rename-stops-vehicles.md), for the chargers that answer and an edit that changes nothing else about their circuits. |

The price of the chosen rule: after a root is renamed, a cut-off charger counts on every circuit. And the undrained
chargers of a removed depot count in a depot that is created later, until they are isolated. Pairs of charger and circuit
are limited to 2,000,000 for each write, beyond which the edit is refused.

## Wrong guesses

- A move to another depot seemed to need only the old position, and an end-to-end test said so. But the move may correct
  the record, with the charger on the new wire already. That test now expects the destination to make room.
- The first version linked only newly created depots to removed ones, and skipped empty circuits. A depot that is renamed
  while it has no chargers, and filled by a later edit, escaped both.

## Evidence

The simulation now has physical sites and fuses, and a separate naming that edits rename, swap, omit and reinsert,
alone or together with a charger's move. 30,000 schedules found no violation. Three mutations are caught as violations of
P1: no unidentified circuits (seed 471), no foreign slots (seed 6), and forgetting the set at the next edit (seed 1965).
With displacement removed from the binary, the verifier reports the overdrawn fuse in all three end-to-end cases; a
history keeps its first topology, which serves as the wiring.

## Cost of an edit

`BenchmarkEditDepots`, in a fleet of 600,000 chargers, on a loaded machine with 4 threads:

| Edited depots | First version | Without table updates for chargers that stay |
|---|---|---|
| 1 | 0.89 ms | 0.66 ms |
| 400 (60,000 chargers) | 467 ms | 278 ms |
| 1,333 (200,000 chargers) | 1,628 ms | 856 ms |

On real processes and the same machine, one write of 200,000 chargers delayed a safety cut by 1.3 to 2.3 s, which misses
the 1 s of P6. The limit stays, because `dev` and `bench` start their fleet with one write. `topology apply` sends a larger
change in parts of 10,000 chargers: 600,000 took 19 s from JSON, and the slowest of 619 safety cuts meanwhile took 72 ms.
