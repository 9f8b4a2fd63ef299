libra_add_module(runtime libra_checkpoint libra_collective libra_deadlock libra_file_journal)

# Their signal handler also runs on ThreadSanitizer's own thread, where instrumented code crashes.
set_source_files_properties(lease_guard.cpp thread_timers.cpp PROPERTIES COMPILE_OPTIONS -fno-sanitize=thread)
