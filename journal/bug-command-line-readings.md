# Command lines that silently meant something else

**Found by** model testers of the launcher and of the operator's tools, at 24d291d.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `resume_command_breaks_multiline_argument` | Each line of the command got the prefix `mpiexec:` | A newline is quoted as `$'\n'`, which needs a POSIX 2024 shell such as bash | `test_the_resume_command_repeats_an_argument_with_newlines` |
| `known_k22_genv_with_unset_value_takes_wrapper` | The value took the wrapper's name | Sixteen common wrappers are refused as a value. Any name in `PATH` would refuse `-genv CC gcc` | `test_an_ambiguous_command_line_is_refused` |
| `job_option_in_second_section_is_silently_overridden` (new) | The last section won | Two values are refused | the same |
| `repeated_host_with_user_becomes_two_nodes` (new) | The login was part of the key | An entry without a login joins the one that has one | `HostList.AHostWithAndWithoutALoginIsOneNode` |

**Cost.** `-genv NAME nice` must be written `-genv NAME=nice`. Another wrapper after an unset value still cannot be told from a value.
