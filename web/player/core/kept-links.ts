import type { Link } from "./link.js";

/**
 * The connections on which a request was refused. They stay open, so that asking again costs a full
 * edge no handshake, and silent, as the beats of thousands would fill its link.
 */
export class KeptLinks {
  private links: Link[] = [];

  get newest(): Link | undefined {
    return this.links.at(-1);
  }

  keep(link: Link): void {
    this.links.push(link);
  }

  take(edge: string): Link | undefined {
    const link = this.links.find((kept) => kept.edge === edge);
    this.links = this.links.filter((kept) => kept !== link);
    return link;
  }

  close(link: Link): void {
    if (this.links.includes(link)) this.take(link.edge)?.close();
  }

  closeAll(): void {
    for (const link of this.links.splice(0)) link.close();
  }
}
