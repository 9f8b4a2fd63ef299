# A resume on far more hosts scattered the files of an image

**Symptom.** Seed 11913 of `SeededMoves`: an image of two nodes, on intact local disks, was refused by a resume on five hosts, and by every later one.

**Cause.** The first attempt of a resume does not know the image's nodes. It moved the shards to all five hosts, encoded them for that layout, and deleted the old files. The next attempt can have only two nodes,
and spares serve no files, so it lacked three disks where the code tolerates two. No set of two hosts had the checkpoint any more.

| Option | Verdict |
|---|---|
| Shrink by the redundancy per attempt | Each step encodes the whole checkpoint again. Not built |
| Fetch the shards to the hosts that will remain | The fetcher's targets and `is_in_place` follow the attempt's placement. Not built |
| Leave the files where they are if more hosts are surplus than the redundancy (chosen) | An image is on at most as many hosts as it has nodes, and the recall of former hosts finds them |

`AnImageOfFewerNodesResumesOnAllHosts` has 18 layouts, and `test_image_resumes_on_far_more_hosts_than_it_has_nodes` runs real processes, from the disks and from an archive.
