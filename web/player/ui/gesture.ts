// When the student's present act began. A double click is one act, and so is a key that is held.

const LONGEST_GAP_MS = 500;

let began = -Infinity;
let latest = -Infinity;

function onInput(event: PointerEvent | KeyboardEvent): void {
  const presses = event.type.endsWith("down") && !("repeat" in event && event.repeat);
  if (presses && event.timeStamp > latest + LONGEST_GAP_MS) began = event.timeStamp;
  latest = event.timeStamp;
}

// On the window, as a course page may have buttons of its own.
for (const type of ["pointerdown", "pointerup", "keydown", "keyup"] as const) {
  window.addEventListener(type, onInput, { capture: true, passive: true });
}

/** With no key or pointer at work, as for a screen reader or a media key, that is now. */
export function gestureBegan(): number {
  const now = performance.now();
  return now > latest + LONGEST_GAP_MS ? now : began;
}
