# A job trusted another user's directory

**Found.** By model testers, at 24d291d. A job restored bytes that another user had put into a D with a guessable name.

**Cause.** Nothing checked the owner of an existing directory.

**Fix.** D, A, and the node, archive and series directories in them must belong to the user or to root. Where a network file
system maps ids, the right to `chmod` decides. Modes are not checked: some file systems report 0777 for everything, and another
user's series is refused by its owner.

**Tests.** `tests/fault/test_directory_takeover.py`, as root.

**Cases.** `checkpoint_directory_of_other_user_is_trusted`.

**Cost.** A D or A that a colleague has created is refused; a subdirectory of it works.
