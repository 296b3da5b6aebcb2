import type { Sighting, Status } from "./api.js";
import { find } from "./dom.js";
import { minutes } from "./format.js";
import { Plot, timeStep } from "./plot.js";
import { TRACE_SECONDS, Traces } from "./traces.js";

const SPEEDS = [75, 100, 125, 150, 175, 200];
const SPANS = [5, 10, 20, 60, 300, 3600];
const STREAMS_WORTH_SHOWING = 10;
const GOLDEN_ANGLE = 137.5;
/** A lecture keeps the picture down to this share of the busiest, so that two equals do not alternate. */
const NEARLY_BUSIEST = 0.8;

/** The picture of one lecture's streams, and its controls. */
export class Convergence {
  private readonly lectureInput = find<HTMLInputElement>("#lecture");
  private readonly speedInput = find<HTMLSelectElement>("#speed");
  private readonly spanInput = find<HTMLSelectElement>("#span");
  private readonly placeInput = find<HTMLInputElement>("#place");
  private readonly followInput = find<HTMLInputElement>("#follow");
  private readonly hues = new Map<string, number>();
  /** The lecture shown. It changes once a new number is entered, not while one is being typed. */
  lecture?: number;
  private traces = new Traces(100);
  /** The middle of the picture, which moves on with the lecture. Absent until streams are seen. */
  private middle?: { time: number; position: number };
  private framed = false;

  constructor() {
    this.speedInput.append(...SPEEDS.map((speed) => new Option(`${speed / 100}×`, `${speed}`)));
    this.speedInput.value = "100";
    this.spanInput.append(...SPANS.map((span) => new Option(minutes(span), `${span}`)));
    this.lectureInput.oninput = this.speedInput.oninput = () => {
      this.followInput.checked = false;
    };
    this.lectureInput.onchange = this.speedInput.onchange = () => this.restart();
    this.spanInput.onchange = () => {
      this.framed = true;
      this.draw();
    };
    this.placeInput.oninput = () => {
      this.framed = true;
      this.middle = { time: this.traces.now, position: this.placeInput.valueAsNumber };
      this.draw();
    };
  }

  choose(lecture: number, speed: number): void {
    this.followInput.checked = false;
    this.show(lecture, speed);
  }

  /** Unless the operator has chosen a lecture, shows the busiest, which is listed first. */
  follow(groups: Status["lectures"]): void {
    const [busiest] = groups;
    if (!busiest || !this.followInput.checked) return;
    const shown = groups.find(
      ({ lecture, speed }) => lecture === this.lecture && `${speed}` === this.speedInput.value,
    );
    if (!shown || shown.receiving < NEARLY_BUSIEST * busiest.receiving) {
      this.show(busiest.lecture, busiest.speed);
    }
  }

  add(sightings: Sighting[], time: number): void {
    this.traces.add(sightings, time);
    if (sightings.length > 0 && this.hasLostSight()) this.findCrowd();
    this.draw();
  }

  private show(lecture: number, speed: number): void {
    this.lectureInput.value = `${lecture}`;
    this.speedInput.value = `${speed}`;
    this.restart();
  }

  private restart(): void {
    const { value, validity, valueAsNumber } = this.lectureInput;
    this.lecture = value !== "" && validity.valid ? valueAsNumber : undefined;
    this.traces = new Traces(Number(this.speedInput.value));
    this.middle = undefined;
    this.framed = false;
    this.draw();
  }

  /** Unless the operator has framed it, the picture moves on once its streams have all merged. */
  private hasLostSight(): boolean {
    if (!this.middle) return true;
    const middle = this.traces.project(this.middle);
    const reach = Number(this.spanInput.value) / 2;
    const inSight = this.traces.livePositions().filter((each) => Math.abs(each - middle) <= reach);
    return middle > this.traces.length || (!this.framed && inSight.length < 2);
  }

  private findCrowd(): void {
    const enough = Math.min(STREAMS_WORTH_SHOWING, this.traces.livePositions().length);
    const span = SPANS.find((each) => this.traces.densest(each).streams >= enough) ?? 3600;
    this.spanInput.value = `${span}`;
    this.middle = { time: this.traces.now, position: this.traces.densest(span).middle };
  }

  private colourOf(edge: string): string {
    if (!this.hues.has(edge)) this.hues.set(edge, 215 + this.hues.size * GOLDEN_ANGLE);
    return `hsl(${this.hues.get(edge)} 70% 50%)`;
  }

  private draw(): void {
    const { traces } = this;
    const span = Number(this.spanInput.value);
    const middle = this.middle ? traces.project(this.middle) : 0;
    this.placeInput.max = `${traces.length}`;
    this.placeInput.value = `${middle}`;
    const paths = traces.all();
    const oldest = paths.reduce((time, path) => Math.min(time, path[0]?.time ?? time), traces.now);
    const low = Math.max(0, middle - span * 0.55);
    const plot = new Plot(find("#convergence"), {
      seconds: Math.min(TRACE_SECONDS, Math.max(20, traces.now - oldest)),
      low,
      high: low + span * 1.1,
      step: timeStep(span, 6),
      label: minutes,
    });
    const point = (seen: Sighting): [number, number] => [
      traces.now - seen.time,
      traces.project(seen),
    ];
    paths.sort((a, b) => Number(traces.isLive(a)) - Number(traces.isLive(b)));
    for (const path of paths) {
      const ended = !traces.isLive(path);
      path.forEach((seen, index) => {
        const before = path[index - 1];
        if (!before || Math.abs(traces.project(seen) - low) > span * 2) return;
        const width = 1 + Math.log2(Math.max(seen.viewers, 1)) / 2;
        const colour = ended ? plot.colour("ended") : this.colourOf(seen.edge);
        plot.line([point(before), point(seen)], colour, width);
      });
    }
  }
}
