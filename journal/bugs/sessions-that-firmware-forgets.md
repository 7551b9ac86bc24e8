# Sessions that a charger's firmware forgets or cannot tell apart

Found by a model that wrote directed tests of the energy records. Both faults are open, and each takes one outage of a charger's link. `TestSessionsInAnOutageOfTheChargerAreListed` is expected to fail for each.

**No server can fix either,** because two different histories give it the same messages.

| Firmware | One history | Another | What it sends after the outage, in both |
|---|---|---|---|
| Keeps one ended session | Session 1 ends at 3,000 Wh, session 2 has 1,000 Wh, session 3 has 5,000 Wh | Session 1 ends at 4,000 Wh, and session 3 follows | Session 3, and a register that has risen by the same amount. Ids need not be consecutive |
| Has only `session_energy_wh` | A vehicle leaves with 3,000 Wh, and the next draws 5,000 Wh | The first vehicle draws 5,000 Wh | 5,000 Wh, after 2,000 Wh before the outage |

| Option | Verdict |
|---|---|
| Keep ended sessions in `pkg/charger` until an owner has saved them | Built. It helps firmware on that package, until it reboots. |
| Give the depot's intervals the rise of the register | Built. The sum is then right, and the list is not. |
| Record the charger's statuses in a gateway or site without an owner | [Built for sites](../site-spool.md#a-restart-during-an-outage). It cannot help a charger that reaches nobody. |
| Require 7 ended sessions of all firmware | Firmware that follows the released protocol must keep working, and a server cannot check what it has omitted. |
| End each session without an id at an outage | Every vehicle that stays would count twice. |
