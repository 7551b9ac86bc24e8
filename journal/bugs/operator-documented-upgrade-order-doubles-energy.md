# The documented order of the upgrade doubled the energy of running sessions

Found by the independent test of the operator's tools, run by a model. Its script needs the binary of v0.5.0, so it is not among the cases.

**How it showed.** With the controllers before the gateways, 5 to 7 of 24 sessions were listed twice, in 3 runs of 3. Only firmware without connectors is affected.

**Cause.** [A fault of v0.5.0](record-takeover-doubles-energy.md): the first controller's drain gives its depots to a controller of that release.

**Fix.** No later binary can change that controller, so the manual now restarts the gateways first. That order passed 4 runs of 4, and a loaded upgrade of 149 chargers with 4,160 writes and 3,750 billing messages.
Why it helps was not traced. Probably a restarted gateway has no old Status for a second path.

**Cost.** None. A rollback brings the fault back.
