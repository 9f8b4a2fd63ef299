# Sockets in the ranks

## Problem

Through the agents a message between nodes makes two extra hops. With one rank per virtual node the halo took twice as long as
Open MPI's over loopback TCP. The rival design gives ranks their own sockets. It has to keep what the agent gave for free: delivery
while a rank computes or after it exits, resumption after a reset, and memory and sockets that do not grow with the job.

## Design

The rejected options in this table were ruled out by reasoning, not built.

| Question | Chosen | Rejected |
|---|---|---|
| who connects | the agents, which pass the socket and its frame keys on | a listener per rank: more ports, and the job key and libsodium in the program |
| which pairs | frequent ones, by offer and answer through the agents, 32 per rank | connecting on first use: 4,000 handshakes at the root of an incast |
| progress while computing | a thread that takes over when the rank stops polling | a thread that always waits on the sockets: a context switch per message; the heartbeat thread: it must never wait for a lock |
| waking a rank in `ppoll` | a datagram to an abstract socket | an eventfd per rank, held by every rank of the node; futex waits in io_uring, which containers deny |
| staged messages | stay with the agent, so clearances go there too | serving them from the links' thread, which would start up to 200 ms late |
| exit | wait for acknowledgements, return to the agents, then the last barrier | waiting after the barrier: the last acknowledgement can be lost after its sender has left |

Without that closing step 3 of the 8 seeds of `test_last_packets_survive_the_exit_of_their_sender` hang. The first version crashed at
once, because the non-temporal copy expects the aligned payloads of a mailbox.

A link is never given up for a better peer. A rank whose first 32 frequent peers fall idle reaches later ones at the agents' speed.

## Exhausted descriptors

The kernel discards a socket that is passed to a process without a free descriptor. A program that opened files up to its limit after
its link existed therefore hung, with no error, after one reset or one lost write (both stopped after 12 s). Two parts are needed. A
spare descriptor serves a stalled connection, which stays open until its successor arrives. It does not survive a reset, because the
program takes the descriptor of the closed socket and the new socket takes the spare, so a disconnected link keeps its number with
`dup3`. Neither helps if the program lowers its limit; the rank then fails after 10 s. Returning to the agents would avoid that, but
needs a second path for retransmissions, and was not built. Nothing changed in the path of a message.

## Which is faster

Mean time per step, runs alternating.

| Machines | Case | Agent | Direct |
|---|---|---|---|
| 64 x 1 core, 8 ranks each, ms | small faces | 12.1, 15.6, 12.2 | 19.6, 20.3, 19.2 |
| | Juno's faces | 51.7, 59.5, 54.2 | 59.7, 58.1, 54.1 |
| 16 x 8 cores, 8 ranks each, sum by a 4 x 4 exchange, ms | small | 10.6, 13.2, 10.8, 11.0 | 11.3, 11.2, 10.6, 9.8 |
| | Juno | 40.4, 29.1, 32.8, 25.7 | 29.8, 32.6, 27.4, 22.8 |
| the same, sum by one exchange | small | 14.4, 14.1, 14.0, 10.6 | 13.6, 10.1, 13.3, 11.4 |
| | Juno | 38.6, 33.5, 87.9, 32.7 | 31.9, 26.5, 30.9, 25.5 |
| | `coastal_model` 1024x1024x200 | 36.5, 28.9, 27.5, 28.0 | 28.8, 23.0, 75.5, 27.1 |
| loopback, 32 cores: 32 ranks on 4 nodes, µs | small | 180, 246, 224 | 141, 419, 124 |
| | Juno | 2,104, 2,743, 2,323 | 1,148, 1,046, 904 |
| 16 ranks on 2 nodes | small | 53, 57, 44 | 44, 42, 47 |
| | Juno | 583, 507, 555 | 662, 469, 578 |
| 24 ranks on 3 nodes | `solver` | 2,542, 2,372, 1,975 | 2,494, 2,477, 2,561 |
| | `fields` | 569, 515, 423 | 417, 436, 402 |
| 128 ranks on 128 nodes | small | 1,859, 2,089, 3,327 | 3,415, 3,468, 2,315 |
| 2 ranks on 2 nodes | ping-pong, 8 B | 11.3, 11.2, 8.4 | 10.6, 9.2, 10.0 |
| | ping-pong, 8 MiB | 4,672, 3,709, 4,185 | 5,181, 4,242, 4,418 |
| | time per message of a stream, ns | 660, 618, 543 | 1,034, 884, 1,021 |

On the one-core machines a node sent 40 packets per step instead of 6 with small faces, and 70 instead of 42 with Juno's, and each packet
costs the core that the ranks share. So `auto` takes direct links where the host has a core for each rank. The price is a lower rate
for streams of short messages, and about a tenth on messages above 1 MiB, which pass the agents either way.

## Experiments

32 ranks on 32 virtual nodes and 32 cores, µs per step. The machine's speed drifts by 30% within minutes, so compare only within a row.

| Change | Case | Without | With | Kept |
|---|---|---|---|---|
| sending from the program's buffer | Juno | 2,927, 2,593, 3,037 | 2,447, 2,092, 2,436 | yes |
| idle agents do not count as cache pressure, so no non-temporal stores | Juno | 3,215, 2,884, 2,591 | 2,447, 2,092, 2,436 | yes |
| recursive doubling for the sum, instead of a tree stage and an exchange | small | 326, 329, 312 | 294, 304, 308 | on loopback |
| | Juno | 3,215, 3,621, 3,857 | 3,229, 2,285, 3,275 | |
| radix 4 instead of 2 | small | 232, 254, 1,132 | 304, 315, 1,401 | no |
| Reno instead of BBR, whose pacing timers took 2.7% of the processor | Juno | 1,984, 2,538, 2,182, 2,266 | 1,817, 2,105, 2,043, 2,290 | on loopback |
| | small | 222, 222, 239, 225 | 220, 216, 236, 231 | |
| joining the writes of a burst | ns per message, 2 ranks | 7,748, 10,008, 9,044 | 1,034, 884, 1,021 | yes |
| read window of 64 KiB instead of 256 | Juno | 2,756, 1,656, 1,826 | 2,020, 1,775, 2,120 | for its memory |
| socket buffers of 256 KiB, to keep their pages in the cache | Juno | 2,447, 2,092, 2,436 | 2,521, 2,414, 3,018 | no |
| a poll after every 128 KiB written | Juno | 2,447, 2,092, 2,436 | 3,032, 2,883, 2,577 | no |
| spinning instead of yielding | small | 294, 272, 271 | 19,980, 18,641, 18,531 | no |
| checking the home core at every yield | small | 298, 319, 218 | 300, 227, 241 | no |
| the links' thread checks on the rank without the lock | small | 211, 207, 212, 235, 206 | 249, 214, 198, 223, 220 | no |
| reading the only link without `epoll_wait` | ping-pong | 6.8, 9.4, 7.6, 8.9, 9.5 | 10.4, 11.0, 10.7, 9.5, 9.3 | no |
| the agent does not poll on after an acknowledgement | small | 218, 264, 274, 230 | 214, 263, 252, 226 | no |

Sending in place first showed no gain, because the receiver's non-temporal stores hid it. A wrong guess was that the two vertical faces,
which go to one peer, run out of credit: a count of the packets through the agent showed two rendezvous in a whole run.

## Result and roofline

`--suites tcp --seconds 0.4`, median and range of three, µs:

| Case | Before | Direct | Open MPI |
|---|---|---|---|
| ping-pong, 8 B | 10.1 (9.3–12.2) | 9.5 (9.4–10.2) | 7.5 (6.9–10.5) |
| small faces | 311 (275–318) | 210 (208–232) | 203 (189–278) |
| Juno's faces | 3,510 (3,475–3,626) | 1,760 (1,641–1,917) | 1,464 (1,377–1,547) |

Ping-pong is a write, an `epoll_wait` and a read per message, and varies more between runs than between the libraries: in three other
series the medians were 10.8 against 10.7, 10.1 against 9.8, and 8.9 against 8.8.

With small faces the median step takes 180 to 190 µs, below Open MPI's mean, but p99 is about 1,900 against 600. The cause of those slow
steps was not found; the last experiments above ruled out the links' thread's lock and the agent's polling after acknowledgements.

With Juno's faces both are bound by memory, and wait for the slowest rank for about 40% of the step. The kernel's work is the same: copying
out of the socket takes 11 to 15% of all cycles and clearing its pages 6 to 8%. Libra adds two checksums (5%) and one copy from the read
window to the receive buffer (5 to 7%), which is a fifth more work. Reading into the receive buffer would remove the copy and has not been
built; the checksums are the price of P3.

A loss found later: short requests and replies between rank 0 and seven ranks on three idle virtual nodes take 61 µs with direct links and
34 to 44 through the agents.

## Faults on real machines

At 3c9001d, `coastal_model` ran over direct links on 14 machines of 8 cores with 2 spares. A 7 s cut went unreported; a killed rank and a
machine without power were named. The job printed the checksum of a fault-free run on one machine.
