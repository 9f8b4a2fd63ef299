# Options that have lost their value

## Problem
`mpiexec --checkpoint-dir $UNSET --resume ./model` created a directory named `--resume` and started from step 0. Without
`--resume`, the option takes the program. That is silent whenever the next word is a program too:
`--report-json $UNSET ./wrapper ./model` ran the model without its wrapper and then overwrote the wrapper with JSON.

## Options
1. Refuse values that start with a dash. Necessary, but it leaves the program.
2. Refuse a value with the execute permission. Some file systems give it to every file, host files included.
3. Refuse a program only directly before the job's program. It misses `--checkpoint-dir $UNSET nice -n 5 ./model`, which
   parses as five ranks.
4. Refuse any value that names an ELF file or a script, by path or through `PATH`. `--map-by node`, `--network agent` and
   `--hosts node` would depend on what is installed.
5. Option 4 for paths and variable names only (chosen). Every other handler rejects a program's name by itself. An existing
   file or directory of that name is accepted, and `--option=VALUE` always is.

The cost is that `--checkpoint-dir test` is refused until the directory exists; the message gives the spelling that works.

`-genv NAME VALUE` cannot be decided: `-genv OMP_PROC_BIND true ./model` and `-genv A $UNSET nice ./model` have the same form.
Only a known option and the path of a program are refused there.

CLI11 2.1 takes the next argument after `--option=`, and reads an empty value as an absent one, so `mpiexec` and `coastal_model`
check the arguments before it does. `LIBRA_OPTIONS` was split at spaces, so `""` was a directory name. It now goes through
`wordexp` without command substitution.
