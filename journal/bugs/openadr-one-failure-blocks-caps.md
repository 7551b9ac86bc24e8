# One OpenADR failure kept other caps from being saved

- **Found by** the independent test of the clients and connectors, run by a model.
- **How it showed:** A curtailment was never saved, or minutes late, and the client at most warned.

| Script | Cause | Fix |
|---|---|---|
| `clients-openadr-bad-event-blocks-totals` | Nothing was deleted while an event was not understood, so three revisions filled the store's 16 totals | A rule is deleted in the batch that saves lower ones over all of its time, which lifts nothing |
| `clients-openadr-programs-exhaust-totals` | Three clients' future totals filled those 16, and the only retry was the first put | The batch is halved until it fits, and the client's latest future rule gives way to an earlier one |
| `clients-openadr-start-before-1970` | The API refused that rule, and the retry was the same rule | The start is raised to 1970. A rule that a 422 names is left out, and the rest are sent |
| `clients-openadr-reports-delay-caps` | One loop saved caps and sent reports, each of which could take 15 s | Caps, prices and reports have a goroutine each |
| `clients-openadr-history-exceeds-page-limit` | Every poll listed all past events, and gave up at 200 pages | Caps ask for `active=true`. A list is bounded at 256 MiB, and an event's reports are listed once |
| `public-openadr-duration-spelling-drops-caps` | The text was compared with `PT0S`, and a regular expression allowed fractions only in the seconds | `github.com/sosodev/duration` parses it, and the parsed value is compared with zero |
| `clients-openadr-cut-interval-compresses-values` | The step of several values was derived from the interval after the event's end had cut it | It is derived from the uncut length |
| `clients-openadr-slow-poll-fails-batch` | The time was read before the fetch, so a cap that ended during a slow poll failed its batch | It is read afterwards, and a refused rule is left out |
| `clients-openadr-dead-http2-connection` | A timeout ends only its HTTP/2 stream, so a connection that a firewall had dropped was used for 16 minutes | The client and the webhook of `events` send pings, by `client.WithHealthChecks` |

- **The same mistake elsewhere:** A malformed report request, one bad value, or an object without an id each cost a whole event or list its caps. A start over 292 years ago saturated a `time.Duration` and gave no cap.
- **Not taken:** Sending the deletions alone after a 422, which lifts a cap whose replacement was refused. `github.com/rickb777/period`, whose latest release needs Go 1.27.
- **Tests:** The scripts, which failed before, and `TestOnePollSavesTheProgramsLimitAndABadEventLiftsNone` with the other tests of `internal/openadr`.
- **Cost:** Each poll lists the program and its events twice. A depot at its limit of totals gets up to four refused batches in each poll. A fourth client with `--labels` on one depot can still find no room.
