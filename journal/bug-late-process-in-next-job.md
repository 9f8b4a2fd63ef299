# A late process of a finished job ran in the next one

Found by a model tester. Cases: `late_process_of_previous_job_runs_in_next_job`, `spare_that_missed_job_end_fails_next_job`.

**Symptom.** A rerun that came just after its job's end became a node of the next job, which exited with 0 and mixed results of
two argument lists. A spare that was cut off at the end failed the next job, or ran the finished one again.

**Cause.** A job that is forming took any mix of commands. The command digest was constant without `--checkpoint-dir`. A spare took
a process of the next job at a node's address for the proof of a crash.

**Fix.** The record of a job's end keeps the host's command, and a join request carries it. Once a host has changed its command, a
process that still has the old one and has not seen that end is refused. The digest covers the arguments in every join-mode job. A
spare that hears no node exits if a process with a foreign command answers for one.

**Rejected.** Equal commands on all first hosts would settle every form, but the released versions run jobs whose hosts differ.

**Tests.** `JobBoundary.ALateRerunOfThePreviousJobIsRefused`, `HostsThatSawTheEndMayDifferInTheirNextCommands`, `MissedJobEnd.*`,
`test_a_job_without_checkpoints_refuses_a_spare_with_other_arguments`.

## A next job in another directory, and new hosts

Model testers showed three more forms: the late rerun and the spare if the next job has another directory, and a new host that was refused
because it kept a command that another host had changed (`new_host_refused_as_late_process`).

**Fix.** Each member has a digest of its directory's path, and a vote record notes whether its job had one command on all hosts.

- A process that still has that command is late if half of the nodes have another command and directory, and no record of that job. Each condition
  protects a valid start: arguments per host, and a resume in which a new host has another program path.
- A command that a host keeps although it has seen the end belongs to the next job too. So slot 0 decides once all nodes have applied, and any
  joiner when two processes claim one slot.
- A spare that hears no node exits once each node's slot has a process with another directory. One such process may be a valid rerun, so it suffices only
  where the spares alone are a quorum and would run the finished job again.

**Tests.** These fail without the fix: `ALateRerunIsRefusedByAJobInAnotherDirectory`, `ANewHostMayKeepTheCommandThatAnotherChanges`, `ASpareMakesRoomForTheSameCommand`
and `test_a_late_rerun_is_refused_by_a_job_in_another_directory`. The simulation had modelled another directory as an empty disk; it now has another path too.
That change also gave `ASpareMakesRoomForAnotherCommand` another path, so nothing tested another command alone. It has its original form again, and passes.

**Cost.** A late process holds its port until the other nodes have applied.

**No fix is possible** for a late process without a record. Take a valid job whose hosts have the arguments B, B and A, as in
`test_each_agent_runs_the_program_of_its_own_command_line`, and a job meant as B, B, B whose last slot a late process with A takes first. Command lines,
disks and messages are equal in both, so any rule runs both or refuses both. If no host has a record of a job with A, both run
(`test_a_late_process_is_refused_without_any_record`). If the other hosts have just ended such a job, both are refused, since the wrong result is
worse (`test_a_new_host_may_keep_the_command_that_all_others_change`).

**No fix is possible** for a spare that was cut off at the end, if the next job has the same key, command and path of an emptied directory. In a second execution the job saves during the cut,
all nodes then lose their disks, and their hosts rerun the command. The spare's state, the new processes and the disks are equal in both. If the spare made room, the second execution would
start from step 0 without a word although it had confirmed a checkpoint (`NodesThatReturnWithEmptyOrOldDisksNeverGoBehindWhatTheSparesKnow`). So both end with an error, or, with as many spares
as nodes and no checkpoint that the spares know, run the command as a restart. Expected to fail: `test_a_spare_that_missed_the_end_makes_room_for_an_emptied_directory`.

**A silent start from step 0**, a regression of that rule, showed in the controls of `known_k4_rerun_without_rendezvous_host_starts_from_step_0` and
`known_k5_disk_lost_before_spare_hears_of_save`: the only node is replaced by a host with another directory, the spare makes room, and the rerun starts a new job. The released versions end with an error.
The spare cannot tell this from a next job after an end that it has missed. If it knows a checkpoint, it now still exits, but a process without a resume or discard option ends with an error that names the step.
Both controls pass, and `SpareWithCheckpoint.RefusesAStartWithoutAnOption` fails without the fix. The cost: after a spare has missed the end of a job that saved, a next job with the same command
and another directory must be started twice, or once more for each such spare that it reaches later. Hosts that the refusal does not reach wait for `--join-timeout`.

**Open**, from a model tester of that fix (`rerun_with_start_option_in_other_directory_starts_from_step_0`): with `--resume-or-start` or `--discard-checkpoints` the reruns still start from the beginning, which 4c0c8a6 refused.
Refusing a host with an empty directory would also refuse an ordinary next job, and a resume with one new host; it was not tried. Expected to fail: `test_reruns_with_resume_or_start_in_empty_directories_are_refused`.

## Valid starts that the rules on directories broke

Both are regressions of the section above. A model's reading gave the leads, and a model tester showed the first on real processes (`resume_with_new_host_refused_as_late`).

- **A resume with new hosts on half of the nodes**, with another program path and directory, refused the hosts that had the checkpoint as late. A process with `--resume`, no archive and no checkpoint
  cannot begin another job, so it no longer counts against a resuming holder of a checkpoint. With an archive it can, and the two starts look the same; the refusal stays there, since a mix of arguments is worse
  (`test_half_of_a_resume_with_an_archive_may_have_other_paths`).
- **Reruns that name their directories by another path**, such as a symbolic link, made a spare leave its job. A process whose vote record is of that job now has the same directory. That record is valid only under its canonical path, so a renamed directory still counts as another
  (`spare_leaves_job_if_directories_are_moved`): the job ends, and needs `--resume`. Expected to fail: `test_a_spare_stays_if_all_nodes_rename_their_directories`.
  The path stays in the record's identity: a snapshot that is mounted elsewhere has the same inode and creation time, and must give no vote.
  Comparing resolved paths was rejected: a link that is pointed to a replacement disk would pass for another job, which then starts from step 0.

**Tests.** `HalfOfTheNodesMayHaveOtherPaths`, `test_one_of_two_nodes_of_a_resume_may_be_a_new_host_with_another_command` and
`ASpareRestartsItsJobAlthoughAllRerunsHaveAnotherPathToTheirDirectories` fail without the fixes.

**Cost.** One more field in two messages of protocol version 5.

A model tester then showed that the first rule admitted a late process although a host of the next job had applied with its own checkpoint (`new_host_admits_late_process_of_other_job`). The rule now needs
that no host with the new one's command has another series; `ALateProcessIsRefusedIfAnotherHostHasTheCheckpoint` fails without that. If the late process resumes and takes the slot of the next job's only host with
a checkpoint, the applicants equal those of the valid resume, and both run with mixed arguments, as in 4c0c8a6. That is the price of accepting the resume, and belongs to the known issue of late processes.
