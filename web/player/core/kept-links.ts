import type { Environment } from "./environment.js";
import { Link, type LinkEvents } from "./link.js";

/**
 * The connections on which nothing is being asked, so that asking will cost no handshake: those on
 * which a request was refused, and a standby. They are silent, as the beats of thousands would fill
 * an edge's link.
 */
export class KeptLinks {
  private refusers: Link[] = [];
  private standby?: Link;
  private closedStandby?: string;

  constructor(private readonly environment: Environment) {}

  get newestRefuser(): Link | undefined {
    return this.refusers.at(-1);
  }

  leadsTo(edge: string): boolean {
    return this.find(edge) !== undefined;
  }

  keep(refuser: Link): void {
    this.refusers.push(refuser);
  }

  /**
   * Has the standby lead to that edge, or beats on it if it does. An edge that has closed one is left
   * alone until `onAdmitted`.
   */
  standBy(edge: string, lecture: number, events: LinkEvents): void {
    if (this.standby?.edge === edge) return this.standby.send({ type: "beat" });
    if (this.leadsTo(edge) || edge === this.closedStandby) return;
    this.closeStandby();
    this.standby = new Link(this.environment, edge, { type: "stand_by", lecture }, events);
  }

  onAdmitted(): void {
    this.closedStandby = undefined;
    this.closeRefusers();
  }

  /** A standby that is still being dialled makes way for another edge. */
  take(edge: string): Link | undefined {
    const link = this.find(edge);
    if (link === this.standby) this.standby = undefined;
    if (this.standby?.opened === false) this.closeStandby();
    this.refusers = this.refusers.filter((kept) => kept !== link);
    return link;
  }

  close(link: Link): void {
    if (link === this.standby) {
      this.closedStandby = link.edge;
      this.closeStandby();
    }
    if (this.refusers.includes(link)) link.close();
    this.refusers = this.refusers.filter((kept) => kept !== link);
  }

  closeRefusers(): void {
    for (const link of this.refusers.splice(0)) link.close();
  }

  /** Returns it, unless the standby leads elsewhere. */
  keepOnlyStandbyTo(edge: string): Link | undefined {
    if (this.standby?.edge !== edge) this.closeStandby();
    this.closeRefusers();
    return this.standby;
  }

  closeAll(): void {
    this.closeStandby();
    this.closeRefusers();
  }

  private find(edge: string): Link | undefined {
    return [this.standby, ...this.refusers].find((kept) => kept?.edge === edge);
  }

  private closeStandby(): void {
    this.standby?.close();
    this.standby = undefined;
  }
}
