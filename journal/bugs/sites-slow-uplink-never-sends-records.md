# Over an uplink with a round trip above 0.8 s, a site sent no record

Case: `sites-slow-uplink-never-sends-records`. Found by the independent test of the operator's tools, run by a model.
It has [the same cause and fix](sites-uplink-over-one-second-never-connects.md) as a site that never connected.
