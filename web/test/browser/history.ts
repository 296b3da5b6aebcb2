import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { CDPSession, Page } from "playwright-core";
import { launchChromium, PATIENCE_MS } from "./viewer.js";

/** A tab of Chromium with its cache for Back, which Playwright turns off and cannot follow. */
export class CachingTab {
  private constructor(
    readonly page: Page,
    private readonly devtools: CDPSession,
  ) {}

  static async open(context: TestContext): Promise<CachingTab> {
    const browser = await launchChromium(["--disable-back-forward-cache"]);
    context.after(() => browser.close());
    const page = await browser.newPage({ ignoreHTTPSErrors: true });
    return new CachingTab(page, await page.context().newCDPSession(page));
  }

  /** Waits until an expression is true, and returns its value. */
  async until(expression: string): Promise<unknown> {
    for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(50)) {
      const answer = await this.devtools
        .send("Runtime.evaluate", { expression })
        .catch(() => undefined);
      if (answer?.result.value) return answer.result.value as unknown;
      assert(Date.now() < deadline, `never true: ${expression}`);
    }
  }

  /** Back or Forward, to the entry whose address has this end. */
  async goTo(end: string): Promise<void> {
    const { entries } = await this.devtools.send("Page.getNavigationHistory");
    const entryId = entries.find(({ url }) => url.endsWith(end))!.id;
    await this.devtools.send("Page.navigateToHistoryEntry", { entryId });
    await this.until(`location.href.endsWith("${end}")`);
  }

  async reload(): Promise<void> {
    await this.until("(window.old = true, location.reload(), true)");
    await this.until("!window.old");
  }

  /** The token with which the catalogue would play, or else what it says. */
  async signIn(): Promise<string> {
    return String(
      await this.until(`!document.body.hidden && (document.querySelector("convoy-player")?.token ||
        document.querySelector("#message").textContent)`),
    );
  }
}
