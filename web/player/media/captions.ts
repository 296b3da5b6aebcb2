import { FRAMES_PER_SECOND } from "../core/protocol.js";

// As many words as fit across the picture.
const LINE = /\S.{0,45}(?=\s|$)|\S{1,24}/gu;

/** Shows WebVTT cues. The browser parses them, and turns their markup into harmless nodes. */
export class Captions {
  cues: VTTCue[] = [];
  private shown: VTTCue[] = [];

  constructor(private readonly box: HTMLElement) {
    box.replaceChildren();
  }

  static async parse(file: Blob): Promise<VTTCue[]> {
    const element = document.createElement("video").appendChild(document.createElement("track"));
    element.src = URL.createObjectURL(file);
    element.track.mode = "hidden";
    await new Promise((resolve, reject) => {
      element.onload = resolve;
      element.onerror = reject;
    }).finally(() => URL.revokeObjectURL(element.src));
    return Array.from(element.track.cues ?? []) as VTTCue[];
  }

  use(cues: VTTCue[], language: string): void {
    this.cues = cues;
    this.box.lang = language;
  }

  has(cues: VTTCue[], language: string): boolean {
    const words = (all: VTTCue[]): string =>
      JSON.stringify(all.map(({ startTime, endTime, text }) => [startTime, endTime, text]));
    return language === this.language && words(cues) === words(this.cues);
  }

  get language(): string {
    return this.box.lang;
  }

  /** For a picture that is shown outside the page, where no element can lie over it. */
  drawOn(context: CanvasRenderingContext2D): void {
    const { width, height } = context.canvas;
    const size = Math.round(width / 26);
    context.font = `${size}px system-ui, sans-serif`;
    context.textAlign = "center";
    const lines = [...this.box.children].flatMap(
      ({ textContent }) => textContent?.match(LINE) ?? [],
    );
    context.resetTransform();
    for (const [above, line] of lines.reverse().entries()) {
      const baseline = height - size * (0.8 + 1.3 * above);
      const across = context.measureText(line).width + size;
      context.fillStyle = "black";
      context.fillRect((width - across) / 2, baseline - size, across, 1.3 * size + 1);
      context.fillStyle = "white";
      context.fillText(line, width / 2, baseline, width);
    }
  }

  show(frame: number): void {
    const time = frame / FRAMES_PER_SECOND;
    const due = this.cues.filter((cue) => cue.startTime <= time && time < cue.endTime);
    if (due.length === this.shown.length && due.every((cue, at) => cue === this.shown[at])) return;
    this.shown = due;
    this.box.replaceChildren(
      ...due.map((cue) => {
        const line = document.createElement("p");
        line.dir = "auto";
        line.append(cue.getCueAsHTML());
        // A cue's classes must not pick up the player's own styles.
        for (const styled of line.querySelectorAll("[class]")) styled.removeAttribute("class");
        return line;
      }),
    );
  }
}
