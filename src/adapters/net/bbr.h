#pragma once

#include "base/core/network.h"

// Ten seconds after it began, and as often from then on, BBR holds a busy link to four packets for
// a round trip and 200 ms, to empty any queue that it has built. Every start waits behind that.

namespace convoy::net {

// Makes BBR begin afresh, with the window that it has. Any other congestion control is left alone.
void restart_bbr(int socket);

// Connection::put_off_pause, for any TCP socket. A link that does not keep up still gets its pause.
Time put_off_pause(Time now, int socket);

}  // namespace convoy::net
