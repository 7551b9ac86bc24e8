# Bounding the memory of an api node

## Problem

An api node with 6 GiB crashed on a CSV of 100 MiB. Its only budget was for each token, and counted a body as its size and any read as
256 KiB. We then measured every input format and every list on a real node with 60,000 chargers and 10,000 rules of 1 KiB. Each download
was requested 8 times by each of 20 tokens, and not read. The figures are the peak RSS in MiB of one run, with 4 processors. We stopped a node at 6 GiB.

| Requests | fbd6c88 | Now | What made the difference |
|---|---|---|---|
| CSV of 10 MiB | 896 | 365 | The tree |
| 20 of them at once | 2,893 | 751 | The budget |
| CSV of 100 MiB | Over 6,144 | 389 | The estimate (413) |
| JSON of 600,000 chargers | 1,405 | 609 | The tree |
| JSON list of 120 MiB of numbers | 5,438 | 408 | The estimate (413) |
| YAML of 60,000 chargers | 179 | 198 | It needs both trees |
| YAML `{a,a,a,...}` of 10 MiB | 4,802 | 75 | The estimate (413) |
| 20 dry runs of 100,000 rules | 2,042 | 1,257 | The budget |
| Topology | 3,844 | 405 | The budget |
| Page of 10,000 rules | 4,966 | 1,317 | The budget |
| Audit page; export | 2,071; 1,683 | 285; 913 | The budget |
| Status of 100 fleet rules | 1,151 | 528 | A reservation for each rule; 1,116 without it |
| Backup | Over 6,144 | 1,537 | The budget, and chunks instead of a growing buffer |
| Downloads by 10 tokens of every role, and 20 CSVs | 5,783 | 1,143 and 1,601 in two runs | All three |

The worst mix that we found is the densest accepted bodies from four roles at once, with 4,715 MiB. The other lists stayed below 350 MiB in both builds. After each run of the new build, a safety cut and a depot's status got 200.

## Options

| Option | Result |
|---|---|
| A lower limit on the body's size | Not built. A byte of YAML took up to 480 bytes and one of an ordinary JSON fleet 25, so any safe size would refuse real fleets. |
| A fixed cost for each endpoint | Not built. A topology's cost depends on the fleet, and a page's on the length of its reasons. |
| Waiting for memory | Not built. A request learns its size from the store's answer, which it already holds, so requests would wait for each other. |
| `GOMEMLIMIT` | Not built. The memory is live, so the collector would only take the processors that a safety write needs. |
| Decoding JSON without a tree | Not built. It would need a second decoder beside the one for YAML and CSV. |
| Reserve without waiting, by role | Chosen. |

The price is 429 where a large machine used to cope: the 20 dry runs all succeeded before, and now most have to be repeated.

A request is judged by what the others hold, so no fleet is too large for its own backup, and the bound is the limits plus one request for each role.
Small and large requests are counted apart, because two stalled downloads would otherwise blank every viewer's dashboard.
A controller's answer that is dropped for lack of memory would read as `no_owner`, so the request remembers the refusal and ends with 429.

## The estimate

A test decodes the densest input of each format and compares the live heap with the estimate. It failed our first guesses on five inputs. A long
list of invalid elements was allocated whole before its first error. The YAML library queues every token of a flow collection, which
takes 1,450 bytes for `a: b,`. That worst case makes the estimate for ordinary YAML about three times too high. A first limit of 1 GiB
refused 60,000 OCPP chargers in flow style, so a topology now gets 1.5 GiB. To charge only long flow collections would need a second YAML scanner.
The test stops the world for each collection, since a concurrent one once counted a third more as live.

Very large safety bodies take turns by token, so that one token's series delays another's by one body. They cannot all be decoded at once: each takes up to 768 MiB and seconds of a processor.

A decoded batch keeps a quarter of its estimate, and releases the rest before it waits for the store.
