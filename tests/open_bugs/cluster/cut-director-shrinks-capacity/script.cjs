const { c, control, start, player, heard, range, sleep, now, need, end } = require('../lib/find.cjs');
(async () => {
  await start({ edges: 2, streams: 4, slots: 20 });
  const director = await c.elected(); need(director, 'no director');
  if (!control) c.cut([director], ['stream-2', 'stream-3', 'stream-4'], 60);
  await sleep(5);
  const all = range(40).map(i => player('s' + i, 100 + i));
  for (const d of all) await d.open(1000);
  await sleep(6);
  const playing = all.filter(d => d.tape.shownAt.at(-1) > now() - 1000).length, reasons = new Set(all.flatMap(d => heard(d, 'refused').map(e => e.m.reason)));
  end(playing < 40 ? 1 : 0, `${playing} of 40 students play, on four sound servers of 20 slots; refusals: ${[...reasons].join() || 'none'}`);
})();
