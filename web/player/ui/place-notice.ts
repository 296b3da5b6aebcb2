import type { PlaceTrouble } from "../core/place.js";
import type { Session } from "../session.js";
import { WORDS } from "../words/words.js";
import { Notice, type NoticeOptions } from "./notice.js";
import { formatTime } from "./time.js";

type Playback = Pick<Session, "placeTrouble" | "saveAgain" | "seek">;

/** Says what is wrong with the student's place, on a line that other messages cannot take. */
export class PlaceNotice {
  private readonly notice: Notice;
  /** What it last said. Once dismissed, that is not said again until something changes. */
  private said = "";

  constructor(private readonly box: HTMLElement) {
    this.notice = new Notice(box);
  }

  render(playback: Playback | undefined): void {
    const trouble = playback?.placeTrouble;
    const saying = JSON.stringify(trouble ?? "");
    if (saying === this.said) return;
    this.said = saying;
    if (!trouble) return this.notice.hide();
    this.box.classList.toggle("quiet", trouble.kind !== "rewound");
    this.notice.show(WORDS[trouble.kind], { action: this.remedy(trouble, playback) });
  }

  private remedy(trouble: PlaceTrouble, playback: Playback): NoticeOptions["action"] {
    if (trouble.kind === "erased")
      return { label: WORDS.saveAgain, run: () => playback.saveAgain() };
    if (trouble.kind !== "rewound") return undefined;
    const run = (): void => {
      // If the seek is refused, it must be on offer again.
      this.said = "";
      playback.seek(trouble.from);
    };
    return { label: WORDS.returnTo(formatTime(trouble.from)), run };
  }
}
