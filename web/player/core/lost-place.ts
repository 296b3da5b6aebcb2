import type { Environment } from "./environment.js";
import { BEAT_MS, PASS_LIFETIME_MS, RECOVERY_MS } from "./timing.js";

/**
 * A viewer's place in a full cluster ends with their connection. One who asks for no frames takes it
 * up again while their pass is good, but after the recoveries of those who play.
 */
export class LostPlace {
  private claimAt = Infinity;
  private lapsesAt = -Infinity;
  private claimed = false;

  constructor(private readonly environment: Environment) {}

  onLost(): void {
    this.lapsesAt = this.environment.now() + PASS_LIFETIME_MS;
    this.claimed = false;
    this.putOff();
  }

  onRegained(): void {
    this.lapsesAt = -Infinity;
  }

  /** True when it is time to ask for it. The first claim of one who `wantsToPlay` waits for nobody. */
  takeTurn(wantsToPlay: boolean): boolean {
    const now = this.environment.now();
    if (now >= this.lapsesAt || (now < this.claimAt && (this.claimed || !wantsToPlay)))
      return false;
    this.putOff();
    return (this.claimed = true);
  }

  private putOff(): void {
    this.claimAt = this.environment.now() + RECOVERY_MS + this.environment.random() * BEAT_MS;
  }
}
