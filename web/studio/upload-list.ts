import type { Overview, Upload } from "./client.js";
import { askFirst, wordsFor } from "./notices.js";
import { explain, type Page, part, setText, showList, WORDS } from "./page.js";
import { Transfer } from "./transfer.js";

// A browser has six connections to a host, and edits and the preview need some.
const MOST_AT_ONCE = 2;

/** A file that was chosen on this page. Its row stays until a studio lists it, or it is dismissed. */
interface Choice {
  key: number;
  transfer: Transfer;
  refusal?: string;
  stored?: boolean;
}

/** It has one of the two, or both. */
interface Row {
  choice?: Choice;
  upload?: Upload;
}

const converts = ({ state }: Upload): boolean => state === "waiting" || state === "converting";

function sameFile(one: File, other: File): boolean {
  return (["name", "size", "lastModified"] as const).every((key) => one[key] === other[key]);
}

function stateOf({ choice, upload }: Row): [text: string, share?: number] {
  const percent = (share: number): number => Math.floor(100 * share);
  if (choice?.refusal) return [choice.refusal];
  if (upload?.state === "converting")
    return [WORDS.converting(percent(upload.progress)), upload.progress];
  if (upload && upload.state !== "receiving") return [WORDS[upload.state]];
  if (choice?.stored) return [WORDS.waiting];
  if (!choice) return [WORDS.unfinished, upload!.offset / upload!.length];
  const { sent, file, interrupted } = choice.transfer;
  const share = sent / (file.size || 1);
  return [interrupted ? WORDS.interrupted : WORDS.uploading(percent(share)), share];
}

/** None where nothing is lost that this page cannot send again. */
function questionBeforeDiscarding({ choice, upload }: Row, name: string): string | undefined {
  if (choice?.stored || (upload && converts(upload))) return WORDS.deleteUpload(name);
  return !choice && upload?.state === "receiving" ? WORDS.deleteUnfinished(name) : undefined;
}

/** The course's uploads, from this page or any other, until they are lectures. */
export class UploadList {
  private readonly choices = new Set<Choice>();
  private readonly running = new Set<Promise<void>>();
  private chosen = 0;
  private overview?: Overview;

  constructor(private readonly page: Page) {
    const chooser = part<HTMLInputElement>("#file");
    chooser.onchange = () => {
      void this.send([...(chooser.files ?? [])]);
      chooser.value = "";
    };
    document.ondragover = (event) => event.preventDefault();
    document.ondrop = (event) => {
      if (part("#course").hidden) return;
      event.preventDefault();
      void this.send([...(event.dataTransfer?.files ?? [])]);
    };
    page.client.signedOut.addEventListener("abort", () => {
      for (const choice of this.choices) if (!choice.refusal) this.forget(choice);
    });
  }

  get sending(): boolean {
    return [...this.choices].some(({ refusal, stored }) => !refusal && !stored);
  }

  /** Something is about to change. */
  get busy(): boolean {
    return this.transfers.length > 0 || Boolean(this.overview?.uploads.some(converts));
  }

  /** Only an overview that was asked for after a file's last byte can stand in for its row. */
  async look(ask: () => Promise<Overview>): Promise<Overview> {
    const stored = [...this.choices].filter((choice) => choice.stored);
    this.overview = await ask();
    for (const choice of stored) this.choices.delete(choice);
    this.show();
    return this.overview;
  }

  private show(): void {
    const overview = this.overview!;
    const own: Row[] = [...this.choices].map((choice) => ({
      choice,
      upload: overview.uploads.find(({ id }) => !choice.refusal && id === choice.transfer.id),
    }));
    const others: Row[] = overview.uploads
      .filter(({ state, findings }) => state !== "done" || findings.length > 0)
      .filter((upload) => !own.some((row) => row.upload === upload))
      .map((upload) => ({ upload }));
    showList(
      "#uploads",
      [...others, ...own],
      ({ choice, upload }) => choice?.key ?? upload!.id,
      (element, row) => this.fill(element, row),
    );
  }

  private get transfers(): Transfer[] {
    return [...this.choices].filter(({ refusal }) => !refusal).map(({ transfer }) => transfer);
  }

  // One by one, so that they keep their order.
  private async send(files: File[]): Promise<void> {
    const { client } = this.page;
    if (client.signedOut.aborted) return;
    for (const old of this.choices) {
      if (old.refusal && files.some((file) => sameFile(file, old.transfer.file)))
        this.choices.delete(old);
    }
    const batch = files
      .filter((file) => !this.transfers.some((transfer) => sameFile(transfer.file, file)))
      .map((file): Choice => ({
        key: ++this.chosen,
        transfer: new Transfer(client, file, () => this.show()),
        refusal: this.tooLarge(file),
      }));
    for (const choice of batch) this.choices.add(choice);
    this.show();
    for (const choice of batch.filter(({ refusal }) => !refusal)) {
      while (this.running.size >= MOST_AT_ONCE) await Promise.race(this.running);
      const run: Promise<void> = this.run(choice).finally(() => this.running.delete(run));
      this.running.add(run);
      await run;
    }
  }

  private async run(choice: Choice): Promise<void> {
    try {
      await choice.transfer.run(this.begunLike(choice.transfer.file));
      choice.stored = true;
      this.show();
      void this.page.refresh();
    } catch (error) {
      choice.refusal = `${WORDS.notUploaded} ${wordsFor(error)}`;
      this.show();
    }
  }

  private tooLarge({ name, size }: File): string | undefined {
    const largest = this.overview!.largest_upload_bytes;
    return size > largest ? WORDS.tooLarge(name, (largest / 1e9).toFixed(1)) : undefined;
  }

  /** The uploads that may be of this file, the furthest first. */
  private begunLike(file: File): string[] {
    return this.overview!.uploads.filter(
      ({ id, state, filename, length }) =>
        state === "receiving" &&
        filename.normalize() === file.name.normalize() &&
        length === file.size &&
        !this.transfers.some((transfer) => transfer.id === id),
    )
      .sort((one, other) => other.offset - one.offset)
      .map(({ id }) => id);
  }

  private forget(choice: Choice): void {
    choice.transfer.cancel();
    this.choices.delete(choice);
    this.show();
  }

  private fill(element: HTMLElement, row: Row): void {
    const { choice, upload } = row;
    const [text, share] = stateOf(row);
    const name = upload?.title ?? choice!.transfer.file.name;
    const findings = upload?.findings ?? [];
    element.className = choice?.refusal ? "failed" : (upload?.state ?? "receiving");
    setText(part(".name", element), name);
    setText(part(".state", element), text);
    const bar = part<HTMLProgressElement>("progress", element);
    [bar.hidden, bar.value, bar.ariaLabel] = [share === undefined, share ?? 0, name];
    setText(part(".findings", element), [...new Set(findings.map(explain))].join("\n"));
    part("details", element).hidden = findings.length === 0;
    setText(part("details p", element), findings.map(({ detail }) => detail).join("\n"));
    const failed = upload?.state === "failed";
    part(".retry", element).hidden = !failed || findings[0]?.code !== "other";
    part(".retry", element).onclick = () => this.ask("POST", row);
    const over = choice?.refusal || upload?.state === "done";
    const discard = (): void => {
      if (choice) this.forget(choice);
      if (!choice?.refusal) this.ask("DELETE", row);
    };
    setText(
      part(".discard", element),
      over ? WORDS.dismiss : failed ? WORDS.discard : WORDS.cancel,
    );
    const question = questionBeforeDiscarding(row, name);
    part(".discard", element).onclick = () =>
      question ? askFirst(question, WORDS.discard, discard) : discard();
  }

  private ask(method: string, { choice, upload }: Row): void {
    const { page } = this;
    const id = upload?.id ?? choice!.transfer.id;
    const fields = { revision: upload?.revision ?? "" };
    if (id)
      page.act(
        async () => void (await page.client.ask(method, `uploads/${id}`, fields)),
        upload?.title,
      );
  }
}
