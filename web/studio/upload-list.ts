import type { Overview, Upload } from "./client.js";
import { explain, type Page, part, setText, showList, WORDS } from "./page.js";
import { Transfer } from "./transfer.js";

/** The course's uploads, from this page or any other, until they are lectures. */
export class UploadList {
  private readonly transfers = new Set<Transfer>();
  private overview?: Overview;

  constructor(private readonly page: Page) {
    const chooser = part<HTMLInputElement>("#file");
    chooser.onchange = () => {
      this.send(chooser.files);
      chooser.value = "";
    };
    document.ondragover = (event) => event.preventDefault();
    document.ondrop = (event) => {
      if (part("#course").hidden) return;
      event.preventDefault();
      this.send(event.dataTransfer?.files);
    };
    window.onbeforeunload = (event) => void (this.transfers.size > 0 && event.preventDefault());
  }

  /** Something is about to change. */
  get busy(): boolean {
    const converts = ({ state }: Upload): boolean => state === "waiting" || state === "converting";
    return this.transfers.size > 0 || Boolean(this.overview?.uploads.some(converts));
  }

  show(overview = this.overview!): void {
    this.overview = overview;
    const shown = overview.uploads.filter(
      ({ state, findings }) => state !== "done" || findings.length > 0,
    );
    showList(
      "#uploads",
      shown,
      ({ id }) => id,
      (row, upload) => this.fill(row, upload),
    );
  }

  private transferOf({ id }: Upload): Transfer | undefined {
    return [...this.transfers].find((transfer) => transfer.id === id);
  }

  private send(files?: FileList | null): void {
    const { uploads, largest_upload_bytes: largest } = this.overview!;
    for (const file of files ?? []) {
      if (file.size > largest) {
        this.page.act(() => Promise.resolve(WORDS.tooLarge(file.name, (largest / 1e9).toFixed(1))));
        continue;
      }
      const begun = uploads.find(
        ({ state, filename, length }) =>
          state === "receiving" &&
          filename.normalize() === file.name.normalize() &&
          length === file.size,
      );
      if (begun && this.transferOf(begun)) continue;
      const transfer = new Transfer(this.page.client, file, begun?.id, () => this.show());
      this.transfers.add(transfer);
      const run = transfer.run();
      const end = (): void => {
        this.transfers.delete(transfer);
        this.page.act(() => run);
      };
      run.then(end, end);
    }
  }

  private stateOf(upload: Upload): [text: string, share?: number] {
    const transfer = this.transferOf(upload);
    const percent = (share: number): number => Math.floor(100 * share);
    if (upload.state === "converting")
      return [WORDS.converting(percent(upload.progress)), upload.progress];
    if (upload.state !== "receiving") return [WORDS[upload.state]];
    const share = Math.max(transfer?.sent ?? 0, upload.offset) / upload.length;
    if (!transfer) return [WORDS.unfinished, share];
    return [transfer.interrupted ? WORDS.interrupted : WORDS.uploading(percent(share)), share];
  }

  private fill(row: HTMLElement, upload: Upload): void {
    const { page } = this;
    const [text, share] = this.stateOf(upload);
    row.className = upload.state;
    setText(part(".name", row), upload.title);
    setText(part(".state", row), text);
    const bar = part<HTMLProgressElement>("progress", row);
    [bar.hidden, bar.value, bar.ariaLabel] = [share === undefined, share ?? 0, upload.title];
    setText(part(".findings", row), [...new Set(upload.findings.map(explain))].join("\n"));
    part("details", row).hidden = upload.findings.length === 0;
    setText(part("details p", row), upload.findings.map(({ detail }) => detail).join("\n"));
    const ask = (method: string): void =>
      page.act(async () => void (await page.client.ask(method, `uploads/${upload.id}`)));
    part(".retry", row).hidden = upload.state !== "failed" || upload.findings[0]?.code !== "other";
    part(".retry", row).onclick = () => ask("POST");
    const discard = part(".discard", row);
    setText(
      discard,
      upload.state === "done"
        ? WORDS.dismiss
        : upload.state === "failed"
          ? WORDS.discard
          : WORDS.cancel,
    );
    discard.onclick = () => {
      this.transferOf(upload)?.cancel();
      ask("DELETE");
    };
  }
}
