# Tests bound ports that they had not reserved

**Found by** CI: `TestStandbyRequestSurvivesANewTicket` failed once with "address already in use".

**Cause.** The test let the kernel choose a TCP port, and later bound the same number for UDP. Any UDP socket of another test could have that number.
Every test that starts a gateway in its own process had the same race. Two end-to-end tests closed an ephemeral port and passed it to Prometheus or the CSMS.

**Fix.** These tests take their address from `nodetest.ReserveAddress`, which reserves a port outside the ephemeral range.
`localcluster.ReservePorts` has only 51 such ranges, too few for all packages at once.

**Test.** In a network namespace with every second ephemeral UDP port bound, five runs of the simulator's standby tests reported the error five times, and the gateway's standby tests timed out.
With the fix, both pass five runs there.

**Cost.** None.
