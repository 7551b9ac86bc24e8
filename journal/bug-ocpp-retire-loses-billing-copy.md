# Retiring a device dropped the billing messages that the store kept for the CSMS

- **Found by** the independent test of real clients, run by a model. Cases: `clients2-retire-loses-billing-copy`.
- **How it showed:** A charger dropped its `StopTransaction` in an outage of the CSMS, and was then replaced. The gateway's copy never arrived.
- **Cause:** The copies are part of the device's state, which the store discarded with the device. Removing a charger did the same, as did a restore that learned of a replacement.
- **Fix:** From format version 4, the billing messages and transaction aliases pass to the charger's next device, whose connection delivers them. For a removed charger the store keeps them until its id is added again. A backup leaves out their id tags.
- **Tests:** `TestBillingCopiesOutlastTheirDeviceAndItsCharger`.
- **Not chosen:** A removed charger could go on draining until its messages are delivered. That would put slots without current or position into the code that keeps ratings.
- **Cost:** Up to 16 KiB stay in the store for a charger that is removed during an outage and never returns.
