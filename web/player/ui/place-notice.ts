import type { Offer, OfferPart } from "../core/other-place.js";
import type { PlaceTrouble } from "../core/place.js";
import type { Session } from "../session.js";
import { gestureBegan } from "./gesture.js";
import { MESSAGES } from "./messages.js";
import { Notice, type NoticeOptions } from "./notice.js";
import { formatTime } from "./time.js";
import { FRAMED, Visibility } from "./visibility.js";

// Less of an offer may be only its margin.
const READABLE_SHARE = 0.75;

/** In a frame a mere play may be no answer, so the question comes with a button for each place. */
export function asksWithButtons(session: Session): boolean {
  return FRAMED && session.asked;
}

/** Says what is wrong with the student's place, on a line that other messages cannot take. */
export class PlaceNotice {
  private readonly notice: Notice;
  private readonly line: Visibility;
  private readonly button: Visibility;
  private readonly stayButton: Visibility;
  /** What it last said. Once dismissed, that is not said again until something changes. */
  private said = "";
  private revealsQuestion = false;
  /**
   * The parts that the student has pressed since `pressedAbout` came up. A cover takes the presses
   * that are meant for it, so one that arrives shows that its part is uncovered from then on. It
   * says nothing of the time before, so it starts the reading and only a later press is an answer.
   */
  private readonly pressed = new Set<OfferPart>();
  private pressedAbout = "";

  /** Before the first play, the offer is `button`, beside `stayButton`, which starts. */
  constructor(
    private readonly box: HTMLElement,
    button: HTMLElement,
    stayButton: HTMLElement,
    private readonly play: () => void,
  ) {
    this.notice = new Notice(box);
    this.line = new Visibility(box, READABLE_SHARE);
    this.button = new Visibility(button, READABLE_SHARE);
    this.stayButton = new Visibility(stayButton, READABLE_SHARE);
  }

  /** If that play ends in a question, the student must be able to see why. */
  onPlayPressed(): void {
    this.revealsQuestion = true;
  }

  /** The button that stays here has been pressed, and that was no answer yet. */
  get awaitsSecondPress(): boolean {
    return this.pressed.has("choices");
  }

  /** For a press on that button. False if the student must press it again. */
  stayHere(session: Session): boolean {
    session.declineOffer(gestureBegan(), "choices");
    if (!FRAMED || !session.offer) return true;
    this.notePress("choices", this.stayButton);
    return false;
  }

  render(session: Session | undefined): void {
    const trouble = session?.viewing?.placeTrouble;
    // A paused player goes on only once its offer has been read, so nothing may hide that.
    const yields = trouble?.kind === "rewound" && !session?.paused;
    const offer = session?.viewing && !yields ? session.offer : undefined;
    const { line, button } = this;
    const about = JSON.stringify([session?.offer?.frame, trouble?.kind]);
    if (about !== this.pressedAbout) this.pressed.clear();
    this.pressedAbout = about;
    const sees = (part: OfferPart, visibility: Visibility): boolean =>
      this.pressed.has(part) ? visibility.mayBeInSight : visibility.inSight;
    session?.onSight({
      place: offer ? line.inSight : session.offer && button.inSight,
      line: offer && sees("line", line),
      // Only in a frame does that button name the other place.
      choices: FRAMED && session.offer && sees("choices", this.stayButton),
      takeover: !offer && trouble?.kind === "superseded" && sees("line", line),
    });
    this.say(session, offer, trouble);
    this.box.classList.toggle("above-choices", Boolean(offer && asksWithButtons(session!)));
    if (!this.revealsQuestion || !session?.asked) return;
    this.revealsQuestion = false;
    if (line.outOfSight) (asksWithButtons(session) ? button : line).reveal();
  }

  /** Its reading can begin only in sight. */
  private notePress(part: OfferPart, visibility: Visibility): void {
    this.pressed.add(part);
    if (FRAMED && visibility.scrolledAway) visibility.reveal();
  }

  private say(session?: Session, offer?: Offer, trouble?: PlaceTrouble): void {
    const saying = JSON.stringify(offer ?? trouble ?? "");
    if (saying === this.said) return;
    this.said = saying;
    this.box.classList.toggle("quiet", !offer && trouble?.kind !== "rewound");
    if (offer) return this.showOffer(offer, session!);
    if (!trouble) return this.notice.hide();
    const action = this.remedy(trouble, session!);
    const run = (): void => {
      // If the remedy is refused, it must be on offer again.
      this.said = "";
      action?.run();
    };
    this.notice.show(MESSAGES[trouble.kind], { action: action && { ...action, run } });
  }

  private remedy(trouble: PlaceTrouble, session: Session): NoticeOptions["action"] {
    switch (trouble.kind) {
      case "rewound":
        return {
          label: `Return to ${formatTime(trouble.from)}`,
          run: () => session.seek(trouble.from),
        };
      case "superseded":
        return {
          label: this.pressed.has("line") ? "Press again to save it here" : "Save it here",
          run: () => this.saveHere(session),
        };
      case "unsaved":
        return undefined;
    }
  }

  private saveHere(session: Session): void {
    const began = gestureBegan();
    if (FRAMED && !session.knowsOfTakeover(began)) this.notePress("line", this.line);
    else session.saveHere(began);
  }

  private showOffer({ frame, kind }: Offer, session: Session): void {
    const time = formatTime(frame);
    const run = (): void => {
      session.acceptOffer();
      this.play();
    };
    this.notice.show(MESSAGES[kind](time), {
      action: { label: `Continue from ${time}`, run },
      onDismissed: () => {
        // An offer that came too late to be read stays.
        this.said = "";
        session.declineOffer(gestureBegan(), "line");
        this.notePress("line", this.line);
      },
    });
  }
}
