import { type Api, HttpError, type Lecture } from "../api.js";
import { linkToCopy } from "../copies.js";
import { WORDS } from "../words/words.js";
import { copyText } from "./clipboard.js";
import { setText } from "./dom.js";
import { messageForSignIn } from "./messages.js";
import type { Notice } from "./notice.js";

/** Offers the download and the link for a television, if the lecture has them. */
export class CopyButtons {
  private api?: Api;
  private lecture?: Lecture;

  constructor(
    private readonly download: HTMLElement,
    private readonly television: HTMLElement,
    private readonly notice: Notice,
  ) {
    download.onclick = () =>
      this.use("mp4", (href) =>
        Object.assign(document.createElement("a"), { href, download: "" }).click(),
      );
    television.onclick = () =>
      this.use("hls", async (link) => {
        if (await copyText(link)) notice.show(WORDS.copiedForTelevision, { until: "read" });
        else notice.show(link);
      });
  }

  render(api: Api | undefined, lecture: Lecture | undefined): void {
    Object.assign(this, { api, lecture });
    const bytes = lecture?.download_bytes;
    for (const button of [this.download, this.television]) button.toggleAttribute("hidden", !bytes);
    if (bytes) setText(this.download, WORDS.download(Math.ceil(bytes / 1e6)));
  }

  private async use(kind: "mp4" | "hls", take: (link: string) => unknown): Promise<void> {
    try {
      await take(await linkToCopy(this.api!, this.lecture!.id, kind));
    } catch (error) {
      const signedOut = error instanceof HttpError && error.status === 401;
      this.notice.show(signedOut ? messageForSignIn(error) : WORDS.noCopy, { until: "read" });
    }
  }
}
