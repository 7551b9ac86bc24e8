# The gateway's close in an outage left MicroOcpp unable to send

- **Found by** the independent test of real clients, run by a model, with MicroOcpp 1.2.0. Cases: `clients2-close-at-authorize-timeout-mutes-charger`.
- **How it showed:** After an id tag in an outage of the CSMS, 10 of 16 chargers sent no further call, and status showed nothing.
- **Cause:** The gateway closed the connection 20 s after the `Authorize`, which is also MicroOcpp's timeout. Its next `StatusNotification` went into the closing connection, and it awaits that reply for ever.
- **Fix:** The gateway closes after 17 s. Any other disconnect can still hit that call, so status now names a charger that accepts `TriggerMessage` and sends nothing for two minutes.
- **Tests:** `TestConnectionIsClosedWellBeforeAnAuthorizeTimesOut`, `TestChargerThatSendsNoRequestedMessageIsNamed`.
- **Cost:** The CSMS has 17 s for a reply. A separate, longer timeout for it would close the charger's connection before the CSMS counts as unresponsive.
