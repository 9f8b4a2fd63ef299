# Reliable links over TCP

## Problem

A reset, a corrupted frame or a cut of up to 8 s must cost time only, while a silence of 10 s is a failure. TCP gives
none of this: a reset loses an unknown suffix, its 16-bit checksum is too weak for terabytes, and it doubles its
retransmission timer. From the minimum of 0.2 s the retransmissions fall at 6.2 s and 12.6 s, so an 8 s cut would
silence a healthy node past the failure timeout.

## Decisions

The rejected options in this table were ruled out by reasoning, not built.

| Question | Chosen | Rejected |
|---|---|---|
| recovery from back-off | after 1 s without an acknowledgement, connect again beside the old connection | `TCP_USER_TIMEOUT` also closes the connection of a peer that is only slow; a lower `tcp_rto_max` needs a recent kernel |
| connecting during a cut | a new attempt every 0.4 s, at most four at once | one attempt: its SYN is repeated after 1, 3 and 7 s |
| simultaneous connections | both ends keep the higher (generation, lower initiator) | only the lower node connects: the other could not start a link or replace a connection that is dead one way |
| acknowledgements | on data frames; alone after 200 ms or 1 MiB | one per message: halo traffic is symmetric, so it would add a packet for nothing |
| frame check | seeded XXH3 on bulk planes, SipHash on membership and control | a MAC on every halo byte: hosts have one core, and the adversary of the design is not on the path |
| length field | its own checksum | the tag alone: a corrupted length leaves the receiver waiting for bytes that never come |

The protocol (`LinkProtocol`) does no I/O and takes the time as a parameter, so the simulation runs the real code.

## Evidence

- After a real 8 s cut on loopback, both directions of a link and the mesh had delivered 0.04 s after its end in one
  run, and 0.24 s in another under ASan. The bound is the 0.4 s between attempts.
- 100,000 simulation seeds passed, each with 20 simulated seconds of resets, cuts, pauses, and damaged, repeated,
  missing and stale bytes. A missing tag check is caught by seed 2, a missing sequence check by seed 10, and missing
  stall detection by seed 2. The defects are text substitutions at build time, so the product has no switch for them.

## Making a real cut without privileges

A proxy that stops forwarding does not make TCP back off, since its kernel still acknowledges. `netem` was not in the
test machine's kernel. A socket filter that returns 0, attached to the proxy's own sockets, makes the kernel discard
their packets before TCP sees them, SYNs included, and works for any user.

## Two short cuts in a row

Seed 28 of the audit once ended in a false report: a one-way cut of 3.9 s and, 2.5 s later, a cut of 7.9 s. The data flowed again at once, but two
nodes heard no heartbeat from each other for 4 s more. The mesh replaced a connection only after TCP had backed off twice, which I had taken to mean
0.6 s. It means three retransmission timeouts, and a round trip that spans a cut inflates that timeout: after 12 such first cuts `ss` showed 2.3 to
2.8 s on some connection every time, and once 7.9 s. The failed run's own sockets were not observed.

The mesh now also replaces a connection that has waited 2 s for an acknowledgement. A test sets the timeout to 20 s through the route. Before the change
one of its two cases gave a false report of a 7 s cut; new segments can also trigger the retransmission, which may be why the other did not.

### The same on a link

A link that receives input counted as stalled only if TCP backed off. With a timeout of 20 s, a cut of 4 s and a peer that starts to send at its end,
that input cancelled the link's connection attempts. The harm was small, because the peer then gets no acknowledgement and reconnects itself.
Mesh and links now share `TcpStallDetector`. Times from the end of the cut to delivery, five runs each, on a shared machine:

| | Before | After |
|---|---|---|
| both ends can connect | 1.01 to 1.02 s | 0.02 s |
| only the sender can connect | over 3 s, while input arrived | 0.04 to 0.05 s |

The mesh's rule could not be reused: it read `tcpi_last_ack_recv`, which every segment of the opposite direction resets. The detector compares
`tcpi_bytes_acked` between calls instead. A link calls it from its timer, in place of the earlier query, so no system call is added. The link's own
acknowledgements would not do either, since on a slow network one frame can take longer than any timeout. In six jobs of three nodes with 60 s of 5% packet
loss, the hosts made 23 connection attempts before the change and 20 after it.
