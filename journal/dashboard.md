# A dashboard that does not mislead

## The problem

Used as a depot operator would, the first dashboard saved wrong rules and showed things that were not so. A 0 A cap for one
charger became a cap for the depot when an admin added a charger; `12,5` was saved as 125 A; with all controllers dead the
fleet read 0 A. The cases had four causes.

## Patching by position

A refresh replaced the n-th child if it differed. An inserted `<option>` replaced the selected one, so the select fell back to
its first option, the whole depot. A changed figure replaced its row, and with it the focus.

| Option | Verdict |
|---|---|
| Keep the selected value across a refresh | Fixes one control, and not the focus. |
| Preact or lit-html | Keyed, but a copy of fetched code in the repository, or a build step. Not built. |
| A keyed patch in `dom.js`, about 60 lines | Chosen. |

The DOM blurs an element that is moved, so keys alone do not keep the focus on a depot that rises in the list. The patch
moves the other rows around the focused one. The form is outside of rendered content altogether, and has no default scope.

## One loop for all requests

The cluster's and the view's requests ran in sequence, and staleness followed only from an error, which a frozen server does not
cause for 10 s. Now each source has its own loop and its own age. A depot's figures (controller) and its rules (store) fail
separately, so a cap can be saved without a controller, and figures are live without a store.

## Unknown as 0

`no_owner` depots had zero figures in JSON. Pointers in the Go client would have made existing callers panic or stop compiling,
so the structure keeps its integers, `HasFigures` says whether they count, and the JSON omits them. A first version of
`charging_count` repeated the fault one level down: with every gateway dead it read 0. It is now shown as a lower bound, or as
unknown, while chargers are disconnected.

## Writes without an outcome

A 504 followed by a 503 read as "not saved", although the first attempt was applied. A write now has one idempotency key from its
review on, and stays "not known" until an attempt succeeds. The repeats end after 5 minutes of wall time, because a phone that
wakes up next morning must not lift a safety rule.

## The status of listed rules

| Option | Verdict |
|---|---|
| One status request for each row | 50 requests every 2 s, behind a browser's six connections. |
| `include=status` on the paged list | Pages are in id order, so 300 priority rules could push a safety cap off the page. |
| `GET /v1/rules:status?ids=` | Chosen: the page sorts by tier, and asks for the 50 rows that it shows. |

These were decided by reasoning; none was timed. "Waiting will help" is computed from the blockers' fallbacks. It ignores phases,
so with single-phase chargers it can promise too much until their leases end, when it corrects itself.

## A review that ignored time

The review previewed every rule as if it were active. Moving an active cap to tomorrow therefore read "no change", and lifted it.
Evaluating schedules in the page would have repeated the store's logic with a phone's clock, so the dry run reports each rule's state
before and after, and the page only words it. Three gaps remained that no preview of targets can fill:

- In an empty depot, no edit changes a target. The page compares the saved rule with the edited one and names each way in which it may be weaker.
- A review that stays open goes out of date. Polling would run a fleet's dry run every 2 s, so the page repeats it at the confirmation, after a minute or a boundary.
- A first layout put each list of targets below its sentence. With 400 depots, *Later* was then below the fold while **Save** was in view.

The browser test of a window that never occurs found that the page dropped the server's error: it named `daily`, a checkbox that has no place for a message.

## Two people stop one charger

| Option | Verdict |
|---|---|
| The second Stop replaces the first | It takes over another person's rule, and the first Lift starts the charger. |
| The tier in the id | Two electricians still collide, and so does last week's ended Stop. |
| **A random suffix after a collision** | Chosen. The usual id stays short, and a collision between review and confirmation is handled in the same way. |

I expected a collision to be a 412. Across tiers it is a 403, because the store checks access to the existing rule first.

## "Live" meant that the server answers

The badge came from the pollers, and two of them run on every view. It was therefore green above the history, which is read once, and above
the figures of a stopped controller. Such content now names itself in the badge. The history also clears its result at the first change of the form.

## Events instead of polling

Every list was requested every 2 s, and the fleet's asks all controllers. The options were compared on paper.

| Option | Verdict |
|---|---|
| Apply each event to the page's data | Events have no currents, and the page would repeat the server's logic for status. |
| Reload at each event, on one lasting stream | At the peak the rules view would receive 5,000 events a second. |
| **Close the stream at the first event, reload, and open it again 4 s later** | Chosen. A quiet list costs one request in 16 s, and a busy one no more than before. No cursor is needed, because the list is polled until the stream has been open for 4 s. |

A list without events stays live only while the polled sources get answers, since the stream's cursors are too seldom to show a frozen server within 6 s.
