import { minutes } from "./format.js";

export interface Axes {
  /** The horizontal axis runs from this many seconds ago until now. */
  seconds: number;
  low: number;
  high: number;
  step: number;
  label: (value: number) => string;
}

const MARGIN = { left: 58, right: 18, top: 8, bottom: 22 };
const TIME_STEPS = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 1200, 1800, 3600];

/** The smallest round number of seconds that parts `span` into at most `parts`. */
export function timeStep(span: number, parts: number): number {
  return TIME_STEPS.find((step) => step * parts >= span) ?? span / parts;
}

export function countStep(highest: number): number {
  const power = 10 ** Math.max(0, Math.floor(Math.log10(highest / 5)));
  return power * ([1, 2, 5].find((factor) => factor * power * 5 >= highest) ?? 10);
}

/** Clears a canvas and draws its axes, then lines against time. */
export class Plot {
  private readonly context: CanvasRenderingContext2D;
  private readonly width: number;
  private readonly height: number;

  constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly axes: Axes,
  ) {
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    this.width = canvas.clientWidth - MARGIN.left - MARGIN.right;
    this.height = canvas.clientHeight - MARGIN.top - MARGIN.bottom;
    const context = canvas.getContext("2d");
    if (!context) throw new Error("this browser has no canvas");
    this.context = context;
    context.scale(devicePixelRatio, devicePixelRatio);
    context.translate(MARGIN.left, MARGIN.top);
    context.lineJoin = context.lineCap = "round";
    this.drawAxes();
    context.beginPath();
    context.rect(0, -1, this.width + MARGIN.right, this.height + 2);
    context.clip();
  }

  /** The value of one of the page's colour variables. */
  colour(name: string): string {
    return getComputedStyle(this.canvas).getPropertyValue(`--${name}`);
  }

  line(points: [secondsAgo: number, value: number][], colour: string, width: number): void {
    this.context.beginPath();
    for (const [ago, value] of points) this.context.lineTo(this.x(ago), this.y(value));
    this.context.strokeStyle = colour;
    this.context.lineWidth = width;
    this.context.stroke();
  }

  private x(secondsAgo: number): number {
    return this.width * (1 - secondsAgo / this.axes.seconds);
  }

  private y(value: number): number {
    return (this.height * (this.axes.high - value)) / (this.axes.high - this.axes.low);
  }

  private drawAxes(): void {
    const { seconds, low, high, step, label } = this.axes;
    const context = this.context;
    context.font = "12px system-ui, sans-serif";
    context.fillStyle = this.colour("faint");
    context.textAlign = "right";
    for (let value = Math.ceil(Math.max(low, 0) / step) * step; value <= high; value += step) {
      this.line(
        [
          [seconds, value],
          [0, value],
        ],
        this.colour("line"),
        1,
      );
      context.fillText(label(value), -6, this.y(value) + 4);
    }
    context.textAlign = "center";
    for (let ago = 0; ago <= seconds; ago += timeStep(seconds, this.width / 70)) {
      context.fillText(ago === 0 ? "now" : minutes(-ago), this.x(ago), this.height + 17);
    }
  }
}
