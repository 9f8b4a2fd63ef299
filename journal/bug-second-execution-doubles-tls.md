# The second execution doubled thread-local storage, and renamed the process

**Found by** a model tester, as a regression of c930ae4: a thread overflowed its stack. Case: `reexec_doubles_tls_and_overflows_thread_stack`.

**Cause.** The audit library added the required size to the configured one, which after one execution includes the first library. glibc takes that size from each thread's stack.
It also executed the target of `/proc/self/exe`, so a program that was started through a symbolic link got the name of the target.

**Fix.** The new size is the required one plus 8 KiB. The path is `AT_EXECFN` if that is the same file. An interpreter that a `#!` line has started still gets its own name.

**Test.** Both cases of `test_a_second_execution_keeps_thread_stacks_and_the_process_name` fail without the fix.

**Cost.** One `execve` for each library that exceeds the spare size.
