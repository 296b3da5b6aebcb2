#pragma once

#include "roles/store/session.h"

// A replica whose disk is of an earlier format takes no seat and changes no position, so the
// earlier release can still run on it. It raises the format on the operator's word, or when it
// hears from a replica of its store that has done so.

namespace convoy::store {

// Refuses while a member runs another version, or does not answer, unless that is to be ignored.
// Ends when no member that answers waits any more.
Session::Command raise_format(Session& session, bool ignore_silent);

}  // namespace convoy::store
