/**
 * The first click of a double click may put something else under the pointer. This keeps the
 * second one from acting on that.
 */
export function ignoreStrayClicks(root: HTMLElement): void {
  let first: Element | null | undefined;
  const guard = (event: MouseEvent): void => {
    const [target] = event.composedPath() as [Element];
    const control = target.closest("a, button, input, select, summary, canvas");
    if (event.detail <= 1) return void (first = control);
    if (control === first) return;
    event.preventDefault();
    event.stopPropagation();
  };
  for (const type of ["mousedown", "click", "dblclick"] as const)
    root.addEventListener(type, guard, { capture: true });
}
