// A phone also counts quick taps on two neighbours as a double one.
const SAME_SPOT_PIXELS = 16;

/**
 * The first click of a double click may put something else under the pointer. This keeps the
 * second one from acting on that.
 */
export function ignoreStrayClicks(root: HTMLElement): void {
  let first: { control: Element | null; x: number; y: number } | undefined;
  const guard = (event: MouseEvent): void => {
    const [target] = event.composedPath() as [Element];
    const control = target.closest("a, button, input, select, summary, canvas");
    const { detail, x, y } = event;
    if (detail <= 1 || !first) return void (first = { control, x, y });
    if (control === first.control || Math.hypot(x - first.x, y - first.y) > SAME_SPOT_PIXELS)
      return;
    event.preventDefault();
    event.stopPropagation();
  };
  for (const type of ["mousedown", "click", "dblclick"] as const)
    root.addEventListener(type, guard, { capture: true });
}
