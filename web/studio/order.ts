interface Placed {
  id: number;
  order: number;
}

/** The new orders that move a lecture within a sorted list: one, unless no number is left there. */
export function reorder(lectures: Placed[], from: number, to: number): Placed[] {
  const moved = lectures[from]!;
  const others = lectures.filter((lecture) => lecture !== moved);
  const below = others[to - 1]?.order ?? lectures[0]!.order - 2;
  // A new lecture's order is its id, and it must come last.
  const above = others[to]?.order ?? Math.floor(below) + 1;
  const order = (below + above) / 2;
  if (below < order && order < above) return [{ id: moved.id, order }];
  others.splice(to, 0, moved);
  return others.map(({ id }, index) => ({ id, order: index }));
}
