# Flow control and the send buffer

**Problem.** Eager messages make halos fast, and unbounded eager messages exhaust the receiver. A fixed 64 KiB share for each
of 4,000 senders is 256 MB; 8 MiB divided by 4,000 is too little for one face.

**Chosen.** Allowances follow use: 2 MiB is divided evenly at the start, and 6 MiB more is granted as three times the demand
seen from a sender, which covers two steps. Idle allowances are recalled when the budget runs short. The eager limit is 1 MiB,
so a steady halo pays no round trip after its first step. This replaces the design's advance clearance with one mechanism.

A sender without credit sends only the envelope. That costs the receiver memory in proportion to the sends that the program
keeps open, which the promise allows, and it keeps later messages reachable.

**Send then receive.** A standard rendezvous send copies itself to a shared send buffer and completes. Whether the buffer or
the program's memory serves the clearance is decided by one compare-and-swap on a transfer slot, so the sender's agent or a
local receiver can finish the transfer while the sender computes. Staging at once on the same node would add a copy to every
large message, so the sender first waits about as long as the copy takes.

A staged message costs envelope credit, except the first per peer. Without that, a loop of blocking sends would fill the
receiver with envelopes.
