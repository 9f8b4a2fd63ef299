# `--resume-or-start` confused two commands

Found by model testers of restarts and of storage. The first case is K21.

**`known_k21_resume_or_start_continues_other_run`.** Only a command's first word was resolved, so `nice ./model` was the same in every directory. A checkpoint now records the
absolute path of each argument that names a file. Either form of an argument matches, so that an output file which appears or disappears refuses nothing, and
older records still match. Test: `test_resume_or_start_compares_the_files_that_arguments_name`. It costs one `stat` per argument.

**No fix is possible.** Inputs that no argument names are not compared (`tests/known_issues/test_resume.py`), nor is anything for a checkpoint of format version 1. Comparing the working directory
would catch most of the former, but it refuses a resubmission from another directory, which the manual allows and
`test_an_unfinished_job_resumes_with_its_step_and_time` requires. The launcher cannot tell the two apart: in the known issue's test and in
`test_a_script_with_a_working_directory_per_submission_resumes`, one command runs with one D in two directories whose `namelist` differs. In the first that file selects the case, and in
the second it names the submission, which is an ordinary resume. Only the program knows what the contents mean, so even a record of the files that it reads would refuse the second.
Refusing only if both directories hold different files of one name was considered and not built, since it refuses that resume too. A checkpoint of format 1 has no command, so its own job and another one
give the same survey.

**`other_command_marks_version_1_checkpoint_finished`.** Such a checkpoint has no command, so any job that ended with it finished it. That job now leaves the digest of
its command in a file's name, and only that command is refused. Test: `test_another_command_does_not_finish_the_job_of_a_version_1_checkpoint`.

**Links and `--input=FILE`.** A model tester of these fixes found that a link to one input from each submission's own directory was refused, and that `--input=namelist` in the directory of another case was continued.
The record now also has each argument with its links resolved, either form matches, and a regular file after `=` counts. `test_resume_or_start_follows_the_links_of_arguments` fails without that.
The cost is that a copy of that file in another directory needs `--resume`. A link that is pointed at another case still matches, since a program may move a link such as `restart.latest` itself.

**`cases_that_link_one_input_continue_each_other`.** Another model tester showed a wrong answer from that change: two cases whose only file argument is a link to one mesh continued each other, which 4c0c8a6 refused.
A submission's directory can be told from a case's only if nothing in it could select a case. Targets are therefore recorded and compared only if the working directory holds nothing but the program, the
arguments' files, stdout and stderr, and only a target matches a target. Accepting a target once the earlier directory is deleted was rejected, since a case's directory can be deleted or on another host too.
`test_cases_that_link_one_input_do_not_continue_each_other` fails without the fix. The cost is that a submission's directory with further files is refused, as by 4c0c8a6, and needs absolute arguments or `--resume`.

**A file whose name has `=`.** The word `dt=5` was read either as a file or as `NAME=FILE`, depending on which file existed, so deleting the file `dt=5` refused the resubmission.
Both readings now match. `test_resume_or_start_continues_after_the_file_of_a_word_with_an_equals_sign_is_deleted` fails without that.

**`cases_with_name_equals_directory_continue_each_other`.** Found by a model tester: only a regular file counted after `=`. A directory now does too, as it does for a whole word.
`test_cases_with_an_input_directory_after_an_equals_sign_do_not_continue_each_other` fails without that. The cost is that `--output=.` from another directory needs `--resume`, like `--output .`.

**`absolute_argument_through_link_is_another_command`.** The same tester found that two absolute spellings of one file are refused, as by every release. Resolving them fully would make `$PWD/mesh` of two cases match again,
so only a prefix that is the working directory is resolved, and recorded as the argument's target. A first version resolved the file's directory, and a model tester showed that two cases with `$PWD/mesh/grid` and a linked
`mesh` then continued each other (`cases_with_absolute_path_through_shared_link_continue_each_other`). `test_absolute_arguments_match_through_a_link_to_the_working_directory` has both cases.
The cost is two `stat` calls per component of an absolute argument. Other spellings look like those two cases and still need `--resume`, so the tester's script fails; `tests/known_issues/test_resume.py` has that case.
