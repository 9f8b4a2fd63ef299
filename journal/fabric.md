# Direct links over libfabric

## Problem

Over IPoIB, TCP has about eight times the latency of the fabric and a quarter of one stream's bandwidth, by others' reports. A native transport must keep what the
links give: resends, checks, a bounded memory, and above all images, which freeze a rank wherever it is. No real fabric was available.

## How the bytes reach the provider

| Option | Verdict |
|---|---|
| a second `RemoteTransport` with its own sequence numbers | rejected by reasoning: a second reliable layer, and a third path to switch between |
| the fabric as a new connection of `LinkProtocol` | rejected: it needs a handshake for keys and generations, and nothing tells a peer that the endpoint has closed |
| a bypass for the byte stream of a TCP connection | chosen |

Each direction moves at any byte, since packet 0 names the socket's byte count. The token comes from unused bytes of the connection's frame key, so there is nothing to
negotiate, and strangers, earlier attempts and earlier connections are rejected alike. The socket stays open, and its reset ends both paths. Every failure is therefore
the reset that the links survive already, and every connection starts on TCP, which is the fallback. The provider's dead peer, an endless `FI_EAGAIN`, needs no
handling: no call loops, and the link's stall detector sees it.

A reset alone would flap on a fabric that passes probes but loses large packets, as with a wrong MTU. Hence the delay that grows by four.

Packets have an index, so the provider need not keep their order, and a window of 16, because `ofi_rxm` stores unexpected packets without limit, in 16 KiB each.

## Images

| Option | Verdict |
|---|---|
| leave the provider's descriptors and mappings out of the image | rejected: they cannot be told from the program's, and the library's globals would refer to them after a restore |
| a fresh copy of the library per restore, with `dlmopen` | rejected: 16 namespaces at most, each with its own libc |
| the provider in a helper process | rejected: a hop and a polling core |
| close the endpoint and unload the library before the freeze | chosen. No call needs a `FreezeHold`, which would add two system calls to each poll |

`dlclose` is not enough for verbs: librdmacm keeps its devices open for good. They are closed by hand once it is unloaded.

Other providers may leave other things behind, and then no image would ever be taken, which is worse than TCP. So the agent tries the provider in a child process, twice, and
compares its descriptors, threads and mappings. That also keeps a crash at the start out of the ranks.

A rank that stays on its host in a move is not saved, and keeps its endpoint.

## What went wrong

- Under software RoCE, ranks crashed in `fi_close` at a save, three times in two short jobs. `rxm_close_conn` of 1.17 closes the connection, then flushes its completions and reposts their buffers to it. Later
  versions flush first. With `FI_OFI_RXM_USE_SRX=1` the buffers go to a shared queue. The `tcp` provider has that by default, so only the guest showed it.
- The first version opened the endpoint with the first link, in the background. A short job could end before that, so `MPI_Init` now waits for it.
- The provider's freed pools stayed in the heap: an image of two small ranks had 42 MB instead of 13. With `malloc_trim` it had 12 to 26 MB, since that call skips the end of a
  thread's arena. With a block allocated behind the pools it has 12 to 13 MB.
- `ofi_rxm` allocates 17 MB at its first send, which a test of the memory bound charged to the traffic. A rank now sends itself a packet when it opens the endpoint.
- With images every 50 ms on a loaded machine, each freeze waited for the opening that the previous one had started, and some timed out. Hence the delay before reopening.

## The fault tests over the `tcp` provider

One run of 1,118 tests with `LIBRA_FABRIC=tcp LIBRA_NETWORK=direct`, eight at a time on four shared cores, before the last three changes above: 15 failed.

| Tests | Cause | Afterwards |
|---|---|---|
| 2 on the size of images, 1 on the memory bound, 3 with a late freeze | the three findings above | pass |
| 3 that corrupt a byte of any socket of the rank | the test changes the first part of a write, which there is always the provider's own header, and libfabric crashes in `fi_cq_read`. No wrong value is delivered | they corrupt Libra's packet and its header instead. The provider's header is a known issue |
| 1 that counts a rank's sockets | the provider has sockets of its own | it counts the two kinds separately |
| 1 that expects no link on a slow network | a fabric disables the joining of short messages | one case for each |
| 1 with 24 ranks under 256 descriptors | the agent's budget was wrong without a fabric too; see below | passes |
| 1 verdict that named one absent rank of two | probably a report whose probes were not blocked: it was neither in the wait graph nor among the active ones. A scripted report shows that gap; the failure itself did not recur | that rank is named |
| 1 error of pytest's | `signal.signal` in a worker's second thread | the test needs no handler |
| 1 recovery of 5.02 s against 5 | not found. The load was 400, and the provider delays each start: a job of one step takes 830 to 880 ms with it, and 63 to 79 ms without | unchanged |

A second run, of 958 tests before it was stopped, found one more cause, twice: "descriptor N is a socket", after which the rank could never be saved or moved again. The `tcp` provider
does not close a socket that it has accepted if the handshake is incomplete. 34 saves at the moment of the first fabric packet did not reproduce it. Two endpoints in one process that
are closed after a few random polls did: 172 leaks in 1,927 rounds, all of them accepted sockets. With `AcceptedSocketCloser` there are none in 1,577. The trial cannot see
such a leak, since it has no peer.

### The run on 81f6f98f

Eight at a time on four cores, with `LIBRA_FABRIC=tcp LIBRA_NETWORK=direct`, and without the cases that set `--network agent`. The run was stopped after 17 minutes, so **no complete run has passed**:
of about 1,160 fault tests, 706 passed, 3 failed, and the others did not run. Four errors came from a library that the copy of the build lacked; those tests passed with it.

| Failure | Cause |
|---|---|
| `test_slow_core_dump_is_reported_as_a_crash_and_completes[before_init]` | `MPI_Init` waits for the provider without checking for a failure, and the grace period of 1 s ends first. The restart was correct. It is a known issue |
| `test_audit_passes[direct-scenarios1]` | not found: a rank got SIGTERM during its start, before any injected fault, and the job restarted. The sender is unknown |
| `test_host_file_beyond_the_memory_limit_is_carried_and_stored_once[own]` | one node, so no fabric. Three ranks had moved to base layer 2, and the test expects layer 1 |

The 24 layouts with several nodes of the programs in `tests/mpi` passed: messages, collectives, communicators, windows, files, threads and Fortran. In 3 of them, the fabric carried nothing.

The guest with software RoCE passed its five tests in 189 s on those cores alone. Beside the fault tests, two of the five timed out before any rank had used the fabric. A job in the same conditions showed why:
the provider's trial exceeds its 30 s, and the job falls back to TCP with its warning.

### The descriptors of a save

The wrong guess was that the link broker's sockets had broken a correct budget. At the limit that `mpiexec` names, a save of 24 ranks per node failed with `--fabric none` too. The test
of that limit had too few ranks per node to notice.

| Not charged | Descriptors | Now |
|---|---|---|
| shard files, which stay open to be synced together | 1 per rank and layer | as many as the limit leaves, and at least 4 |
| output files, for the same reason | up to 64 | kept only in the lower half of the limit |
| the shards that a copy to the archive holds open | up to 5 per rank | charged |
| the socket to the link broker, without a fabric | 1 per rank | charged |

The peak of an image of 16 ranks was then 180 of 181, and one run of 19 had a warning, so the shared part has 8 more. Charging everything would have been simpler, but would refuse 24 ranks under 256 descriptors.

## Which providers `auto` selects

At first it selected `cxi` and `efa` too. By `fi_efa(7)` and `fi_cxi(7)`, `fi_getinfo` negotiates what the endpoint needs: `FI_EP_RDM`, `FI_MSG`, manual progress, and `FI_MR_ENDPOINT` for `cxi`. A missing
wait object falls back to polling, and a path that does not work, as with different VNIs, stays on TCP. But nothing negotiates or documents what a provider does when it is closed with traffic in flight, or unloaded, and
the trial has no peer. Both providers that have run had a bug exactly there: a crash and a leak. So `auto` selects only `verbs;ofi_rxm`, and a host with one of the other devices gets a warning that names the option.

## Trials as a user

| Trial | Result |
|---|---|
| the coastal model over `tcp`, `net`, `udp;ofi_rxd`, `sockets` and `shm`, and over `tcp` of libfabric 2 | one checksum |
| `verbs`, `efa` and `psm2` without a device, a wrong name, a conflicting `FI_PROVIDER`, an empty library file | one warning, and TCP |
| `ulimit -l` of 64 KiB, 8 MiB and 16 MiB on software RoCE | one warning, and TCP; 64 MiB works |
| `ulimit -v` of 200 MB | works |
| `ulimit -n` of 12 to 36 in the ranks | the right checksum. At 12, 24 and 28 the model then returned 1; at the latter two the provider had taken the descriptor for its last `dup` |
| an image under `ulimit -n 30` | failed: the reopened provider could not connect to itself, and the freeze waited 10 s for that check. A freeze now cancels it |
| an image over `tcp`, resumed with `net`, with another version of libfabric, without the library, and on one host | it continues and saves again |
| the same with `--fabric none` | it continued, but with the warning that this option should hide. Fixed |

## Cost

Two ranks on loopback, three alternating runs on four cores of a machine with a load of 400, so only the order of magnitude counts. The `tcp` provider says nothing about a real fabric.

| | `--fabric none` | `--fabric tcp` |
|---|---|---|
| ping-pong, 8 B, µs | 388, 19, 13 | 470, 17, 16 |
| ping-pong, 1 MiB, µs | 1,082, 481, 384 | 4,348, 1,167, 1,140 |
| a later stall of `image_stall 105`, ms | 40, 48, 30 | 21, 43, 37 |
| anonymous memory of a small rank, MB | 7 | 46 |

Large messages are slower, probably because each packet of 16 KiB is a system call there. A job without a provider pays three `glob` calls per agent, and a null check per read and write of a link; that was not timed.

## Not done

- Any run on hardware, and so any tuning. Each byte is copied once more on each side than a provider needs, in packets of 16 KiB. RMA from registered user memory would remove that, at the
  price of a registration cache.
- The agents' own links, which carry checkpoints and moves, stay on TCP.
- Several devices per rank, or the device nearest to it.
- A save resets every link that has used the fabric. Returning to the open socket instead would need a second resumption protocol.
