import type { FrameBuffer } from "../core/frame-buffer.js";
import { FRAMES_PER_SECOND } from "../core/protocol.js";
import { formatTime } from "../ui/time.js";
import type { PictureSource } from "./painter.js";

export const SYNTHETIC_SIZE = { width: 1280, height: 720 };

/** Draws the numbers that each payload carries, so a wrong frame would look wrong. */
export class SyntheticSource implements PictureSource {
  constructor(private readonly context: CanvasRenderingContext2D) {}

  prepare(): void {}

  paint(buffer: FrameBuffer, wanted: number): boolean {
    const payload = buffer.at(wanted);
    if (!payload) return false;
    const words = new DataView(payload.buffer, payload.byteOffset);
    const lecture = words.getUint32(0, true);
    const frame = words.getUint32(4, true);
    const hue = (210 + lecture * 47) % 360;
    const { context } = this;
    const { width, height } = SYNTHETIC_SIZE;
    context.resetTransform();
    context.fillStyle = `hsl(${hue} 45% 14%)`;
    context.fillRect(0, 0, width, height);
    context.translate(width / 2, height / 2 - 30);
    this.drawDial(frame, hue);
    context.fillStyle = "white";
    context.textAlign = "center";
    context.font = "600 96px system-ui, sans-serif";
    context.fillText(formatTime(frame), 0, 20);
    context.font = "30px system-ui, sans-serif";
    context.fillText(`lecture ${lecture}, frame ${frame}`, 0, 80);
    return true;
  }

  close(): void {}

  /** One dot for each frame of a second, fading with age. */
  private drawDial(frame: number, hue: number): void {
    const { context } = this;
    for (let age = 0; age < FRAMES_PER_SECOND; age++) {
      const angle = ((frame - age) / FRAMES_PER_SECOND) * 2 * Math.PI;
      context.fillStyle = `hsl(${hue} 80% 70% / ${1 - age / FRAMES_PER_SECOND})`;
      context.beginPath();
      context.arc(250 * Math.sin(angle), -250 * Math.cos(angle), 14, 0, 2 * Math.PI);
      context.fill();
    }
  }
}
