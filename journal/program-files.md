# Images that outlive their programs

An image named its mapped files by digest and its agent by build id, so a package update, a rebuilt model or an upgrade of Libra voided it, and a spare with another glibc could not restore it.

## Where the copies go

| Option | Verdict |
|---|---|
| the pages of every mapped file in each rank's image | no protocol, but a copy per rank and a longer stall |
| a section in the shard of each node's first rank | erasure code and repair come free, and unchanged pages are not sent again. But each attempt sends the files once more, the archive has a copy per node, and the stored agent is inside a shard that only a running job can rebuild. Not built |
| a section in the shard of rank 0 | hosts and programs differ, and 511 nodes would fetch a whole shard from one |
| a directory per series, named by contents | chosen. A node offers names to its next nodes, which request what they lack: nothing, in a job of one program |

The archive needs no lock: node 0 copies its files in the step before the others, which then find most of theirs. A resume from the archive asks at most 8 nodes first, since none has a file then.
The copies are not repaired with the checkpoint, only at the next image. A failure to store them is a warning, because the checkpoint is worth more than the copy; a file that was replaced between the
freeze and the copy fails the image, and the next one contains its pages. My first block size, 1 MiB, exceeded the links' largest message, which only the test with a spare showed.

Only executable mappings, `/usr`, locales and shared objects are stored. A model may map gigabytes of input, or its own growing output, which would be copied at every image.

## The stored agent

| Option | Verdict |
|---|---|
| the new launcher starts old agents | freezes the protocol between the two for good |
| hand over once the recovery has found the image | the new release has then written records that the old one may not read |
| the launcher looks first, read-only, and executes the stored file | chosen. The whole contract is a file name. The search runs in a child, since an archive may hang |

The file is stored with mode 0600, checked against the digest in its name, and executed only if no one else could have written it. Remote hosts need it under one path: the archive's, or a copy in the home directory.
Sending it with each relay's bootstrap would remove that need, and is the next step if clusters without an archive and without shared homes turn up.

A command that a restored rank starts after an upgrade in place loads the new preloaded library, which attaches to the old agent only if `NodeState::kMagic` is unchanged. Otherwise its files are not rolled back.
