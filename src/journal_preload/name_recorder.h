// Records what a path named before the interval first created, replaced or removed it. A removed file is kept by a hard
// link, or by a copy where there are no hard links.
//
// The functions take a directory descriptor and a path as the program passed them. They return a negated error number,
// or 0, which they also do if the program's call is bound to fail.
#pragma once

#include "journal_preload/recording.h"

namespace libra::file_journal {

struct PathArgument {
  int directory;
  const char* path;
};

// Before a call that creates the entry if it is missing, or opens what a symbolic link there names if `follows_links`.
long record_new_name(const Recording& recording, PathArgument argument, bool follows_links);
// After a call that has chosen the name itself, such as mkstemp.
long record_generated_name(const Recording& recording, const char* path);
long record_removal(const Recording& recording, PathArgument argument);
// A renamed directory counts as the removal and creation of everything in it.
long record_rename(const Recording& recording, PathArgument source, PathArgument destination, unsigned flags);
long record_link(const Recording& recording, PathArgument source, PathArgument destination, int flags);

}  // namespace libra::file_journal
