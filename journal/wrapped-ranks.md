# Wrappers that drop what a rank inherits

## Problem
A wrapper that closed the inherited descriptors caused an error. One that also cleared the environment, such as `env -i` or `sudo`,
made every rank a one-rank job, and the job exited with 0.

## Options
1. Look for `LIBRA_RANK`. It is cleared too, and the children of a real rank have it.
2. Look for the segment among the open descriptors. `sudo` closes them.
3. Fetch the descriptors from an ancestor. `/proc/PID/fd` cannot open a socket, and Yama forbids `pidfd_getfd` on a parent.
4. Fail if an ancestor is an agent (chosen). An agent is a subreaper, so a daemonized wrapper stays below it. A rank leaves
   `LIBRA_SEGMENT_FD` empty instead of removing it, which marks the programs that it starts as one-rank jobs.

A wrapper that enters a new PID namespace and also clears the environment is not detected.
