# A seek is late when its edge dies while another is frozen

**State:** open
**Cost:** One first frame after 510 ms

Seed 1408202 found it at 338fd5d5, in rough weather, with four edges, TLS and a round trip of about 85 ms.

`edge0` froze at 13.715 s. The viewer sought at 14.902 s, and their edge, `edge3`, died 3 ms later. The player saw the close after 44 ms.
`edge2` sent the right frame after 510 ms.

**Cause.** Not proved. Probably the player waited for the frozen edge, and then needed a new handshake with `edge2`.
Its dials were not traced. Whether 295779f7 does the same is not known.

**Test.** None.
