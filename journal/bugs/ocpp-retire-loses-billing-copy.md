# Retiring a device dropped the billing messages that the store kept for the CSMS

- **Found by** the independent test of real clients, run by a model. Cases: `clients2-retire-loses-billing-copy`.
- **How it showed:** A charger dropped its `StopTransaction` in an outage of the CSMS, and was then replaced. The gateway's copy never arrived.
- **Cause:** The copies are part of the device's state, which the store discarded with the device. Removing a charger did the same, as did a restore that learned of a replacement.
- **Fix:** From format version 4, the billing messages and transaction aliases pass to the charger's next device, whose connection delivers them. For a removed charger the store keeps them until its id is added again. A backup leaves out their id tags.
- **Tests:** `TestBillingCopiesOutlastTheirDeviceAndItsCharger`.
- **Not chosen:** A removed charger could go on draining until its messages are delivered. That would put slots without current or position into the code that keeps ratings.
- **Cost:** Up to 16 KiB stay in the store for a charger that is removed during an outage and never returns.
- **Failed attempt:** In the reverted commit "Try dialing the CSMS for a removed charger", the gateway dialed the CSMS for a charger that it had closed as unknown, and sent its copies. The test had a whole 1.6 session in an outage, removed the charger, and added it again after the outage.
  Only the head of a charger's queue has a copy, so the CSMS got a start without its stop. No owner can record that delivery, so it later got the start again. That is worse than the wait.

  | Starts and stops at the CSMS | While removed | After it is added again |
  |---|---|---|
  | Without that commit | 0 and 0 | 1 and 1 |
  | With it | 1 and 0 | 2 and 1 |
  | With it, if the charger was offline at its removal | 0 and 0 | 1 and 1 |
