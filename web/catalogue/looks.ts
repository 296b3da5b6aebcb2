// A look is a viewing that a link has begun in a watched lecture, and that stays near that moment.
// The store cannot tell it from a second watching, so the browser remembers where it began.

import { firstFrame, type Lecture } from "../player/api.js";
import { FRAMES_PER_SECOND, type KeptPlace } from "../player/core/protocol.js";
import type { ConvoyPlayer } from "../player/player.js";
import { recall, remember } from "../player/storage.js";

const LOOKS = "convoy.looks";
const MOST_LOOKS = 200;
const LOOK_FRAMES = 120 * FRAMES_PER_SECOND;
// Few students sit through the last goodbyes.
const WATCHED_SHARE = 0.98;

function looks(): KeptPlace[] {
  const known = recall(LOOKS);
  return Array.isArray(known) ? (known.filter(Boolean) as KeptPlace[]) : [];
}

/** How much a student with that latest place has watched, from 0 to 1. */
export function shareAt(lecture: Lecture, place?: KeptPlace | null): number {
  if (!place) return 0;
  const first = firstFrame(lecture);
  const share = (place.frame - first) / (lecture.frames - first);
  const isLook = ({ viewing, frame }: KeptPlace): boolean =>
    viewing === place.viewing && Math.abs(place.frame - frame) <= LOOK_FRAMES;
  return share >= WATCHED_SHARE || looks().some(isLook) ? 1 : Math.max(share, 0);
}

/** For a player that is about to open at a link's moment. */
export function watchForLook(player: ConvoyPlayer): void {
  player.addEventListener("frame", function onFrame() {
    if (!player.session?.viewing?.id) return;
    player.removeEventListener("frame", onFrame);
    const { lecture, viewing, position: frame, leftOffAt } = player.session;
    if (shareAt(lecture, leftOffAt) === 1)
      remember(LOOKS, [{ viewing: viewing.id, frame }, ...looks()].slice(0, MOST_LOOKS));
  });
}
