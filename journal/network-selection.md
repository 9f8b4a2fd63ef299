# Selecting the network

## Problem

An agent advertised the address of its route to the launcher. On a cluster that is the management network: 1 Gbit/s beside a fabric of 100.

## Options

| Option | Outcome |
|---|---|
| each host takes its own fastest interface | Rejected: one host without the fabric cannot reach the others, and `docker0` reports 10 Gbit/s |
| every agent advertises all addresses, and each link tries them | Rejected: an address identifies a member in membership, votes and images |
| the launcher intersects the relays' lists | Chosen. It costs nothing on hosts with one interface, since slot 0's list alone shows that there is no candidate |

A shared subnet does not prove a route: a firewall may cover the fabric, and two switches may use one prefix. So each relay sends an authenticated
probe to the next. A ring needs one connection per host and crosses every partition; a star would put 512 connections and neighbour entries on slot 0.
A blocked candidate costs 5 s once, and a warning.

The speed comes from the ethtool ioctl. `/sys/class/net` shows the wrong namespace after `unshare -n`. If the present route's speed is unknown, as with
virtio, nothing counts as faster.

Spares take part, with 2 s of waiting, because one without the fabric could not replace a node. The price is that one spare with a dead port puts the
job on the slow network; the warning names it.

Under `srun --mpi=pmi2` the same selector runs on node 0, and the nodes meet at PMI barriers: two to gather the interfaces and publish a candidate, and two per probe.
Every task must pass them, so node 0 says at the first barrier whether it has a candidate at all.

Join mode has no step that sees all hosts before the agents advertise, and a replacement may come hours later. The rendezvous address already states the user's choice there.

## Tests

Namespaces with two bridges. veth always reports 10 Gbit/s, so the fabric is a bridge with a tap port whose speed is set. No real fabric was used, and no
bandwidth was measured.
