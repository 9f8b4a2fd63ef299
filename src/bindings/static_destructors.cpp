// The library's static objects are never destroyed, because exit handlers and static destructors of the program may
// still call MPI. The linker option --wrap sends every registration of a destructor here.
//
// It also wraps atexit, which would end up here too, and the registration of a thread_local's destructor, which runs
// before the exit handlers. Those two have no replacement, so a use is a link error.

// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" int __wrap___cxa_atexit(void (* /*destructor*/)(void*), void* /*object*/, void* /*library*/) { return 0; }
